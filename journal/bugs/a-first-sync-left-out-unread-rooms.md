# A first sync left out rooms that were catching up, or had a loss

**How it showed.** A user's stream gave 200 without a room whose files had been put back. So did a server's first stream after a
plain restart.

**Found by.** A model that went through the limits which the documents admit.

**Cause.** Only the list of rooms asked whether the index could be believed.

**Fix.** A first sync asks the same. It names a room whose log has the user's join as `unavailable`. The local stream's
`not_covered` names every room in doubt.

**Test.** `tools/known-issues`: `stream-does-not-leave-out-a-room-with-a-loss`,
`stream-does-not-leave-out-a-room-after-a-restart`.

**Cost.** Matrix's `/sync` cannot name a room to somebody who may be a stranger. If a loss has taken the user's join, that room
comes with a later sync, and `/joined_rooms` gets 503 meanwhile.

**Not taken.** 503 for such a first sync. It was built, and [locked everybody out](one-room-s-loss-refused-every-first-sync.md).

## A join that the index never saw, or has lost

The index began only at the first question, so it lacked a join that the operator had made since a restart. A server with clients now follows its rooms from the start, and a restored member names the users whose joins it has.
After damage the index kept blank entries, which passed for leaves. The stream now leaves those out.
The tests are `first-sync-names-a-room-whose-loss-took-the-join` and `damage-makes-no-user-seem-to-have-left`. If an accepted loss has taken every record of a join, nothing tells that user from a stranger.
