# A snapshot from before the upgrade passed for a rollback, and a deleted room came back

**How it showed.** The replica did notice the old disk, and the room was served again all the same.

**Found by.** A model that tested the latest fixes.

**Cause.** If a room's sync had named the replica's run, the rows were taken before its memory of our disk had been examined.

**Fix.** That examination always comes first.

**Test.** The scenario `deletion-outlasts-a-snapshot-from-before-the-upgrade`.

**Cost.** At most one more request at a start.
