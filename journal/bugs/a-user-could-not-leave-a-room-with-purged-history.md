# A user could not leave a room whose history never came

**How it showed.** A client joined a Synapse's room whose history was purged, and got 200. Every leave then got 503, while Synapse had that user joined.

**Found by.** A model that tested the clients and connectors.

**Cause.** The leave waited for the room, as every request about it does.

**Fix.** While the join is unverified, the leave goes through its contacts, and the join is given up. If they are out of reach, the leave is [owed like a decline](a-confirmed-decline-was-never-made.md).

**Test.** The scenarios `client-can-leave-a-room-whose-history-is-purged` and `leave-of-a-purged-room-outlasts-an-outage`.

**Cost.** A leave during a slow fetch discards what has been fetched.

## A join that waits for good

The next tester had a user return to a room that her server still held, and leave before the history had come. The join was forgotten, but its event waited in the room, and counted as a join under way: every leave got 503.
So did the old join of a user who had left, once another user's join had fetched it.

**Fix.** A room notes the joins that are forgotten, and a waiting join does not count if a later leave of its user's waits too.

**Test.** The scenarios `returning-user-can-leave-a-room-whose-history-is-purged`, `returning-user-can-leave-while-the-history-is-fetched` and `next-user-s-join-of-a-purged-room-brings-no-leaver-back`.

**Cost.** One row for each such user in the room's file, which earlier versions ignore.
