# One of a room's notaries alone could mislead a member

**How it showed.** A notary that dropped an event had it acknowledged all the same. One that lied about ancestry had a page show a message that evades a ban. One that listed a false transaction got a send answered
with another event. And a join was verified on the first notary's statement, also if the sender had appointed that notary, or another was about to contradict it.

**Found by.** The documents listed it.

**Cause.** A member on the room's notaries has a threshold of one, so that it keeps working on either side of a partition.

**Fix.** Notaries that go back to one key of the create event are a family, and none counts for a sender or a feeder of its own family.
An acknowledgement needs a second server, which may be any resident: a member that is fed always has one. A join, and each question, waits for a second family, and goes on without it only if that
is silent or down. Notaries that differ lead to the history. A listed transaction's event must be the member's own, and bear that transaction.

**Test.** `join::tests::notaries` and `keys::families` in `protocol`. The scenarios `one-notary-s-word-does-not-acknowledge-an-event`,
`one-notary-cannot-tell-a-member-that-a-banned-user-s-message-is-an-old-one` and `one-notary-cannot-pass-another-event-off-as-a-retry-s`.

**Cost.** A round trip for each send and each question. A join takes three seconds longer beside a notary that drops packets. A member that reaches nothing but one notary acknowledges nothing, where it
used to for 30 seconds. One lying notary can make a member's pages fail until it has recomputed the room.

**What failed.** A threshold of two was reasoned through, and not built. It would end the fast join and all sends on each side of a partition that parts the notaries.

**What no fix can do.** Two keys in the create event may have one operator, and a notary that is cut off cannot object. Checking the history would not help against such a notary either, since it can forge that.
