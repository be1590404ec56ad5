# One of a room's notaries alone can mislead a member

**How it showed.** A notary that lists a false transaction gets a send answered with another event, and one that leaves a true one out gets a retry doubled. One that
drops an event has it acknowledged all the same.

**Found by.** The documents listed it.

**Cause.** A member on the room's notaries has a threshold of one, so that it keeps working on either side of a partition.

**Fix.** In part. The member checks that a listed event is its own and bears that transaction. It also takes a second notary's list, if one comes within a second.

**Test.** The scenario `one-notary-cannot-pass-another-event-off-as-a-retry-s`. `one-notary-s-word-does-not-acknowledge-an-event` shows what is open.

**Cost.** The first send with a transaction ID takes up to two more round trips, or a second.

**Still open.** One notary's word verifies a join and acknowledges an event. Requiring two would end the fast join and all sends on the side of a partition that has one,
which the tests of partitions demand. It would also help only if two notaries that go back to the same key of the create event counted once, since any notary can appoint
more. Leaving out the sender's appointees has the same gap: a creator lists its replicas in the create event, where they look independent.
