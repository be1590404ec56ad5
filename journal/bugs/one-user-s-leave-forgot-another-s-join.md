# One user's leave made the server forget another user's unverified join

**How it showed.** Ada joined through one Synapse, and Bob through another while the history was slow. Bob left. Ada was in the room, but her server had no trace of that.

**Found by.** A model that tested the core.

**Cause.** Bob's join had taken the place of Ada's record, and a leave before the history forgets the join.

**Fix.** An unverified join keeps those of other users that it replaces, 16 at most. When its user leaves, the newest of them goes on.

**Test.** The scenario `one-user-s-leave-keeps-the-other-s-join`.

**Cost.** An optional field in the stored join, which an earlier version drops.

## An owed leave and a lost disk

A model that tested the connectors found that the end of such a join had no copies when an owed leave got its 200. After a lost disk a replica handed the join back, and the leave waited for it for ever.
The answer now waits for those copies. The scenario is `owed-leave-of-a-purged-room-outlasts-a-lost-disk`.
