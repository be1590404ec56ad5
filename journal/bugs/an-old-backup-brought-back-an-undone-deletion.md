# An earlier version's backup brought back a deletion that had been undone

**How it showed.** Under `9ed6d44` a room was deleted, a backup was taken, and the room was brought back. After the upgrade that backup was restored. The server answered 404 for the room's
acknowledged events, although its replica had them.

**Found by.** A tester of the operator's tools.

**Cause.** That version kept no trace of an undone deletion, so the replica had no newer row to hand back.

**Fix.** When a folder without a known loss is upgraded, each room that it holds or has joined gets an undone deletion of version 1, and each standing deletion gets version 2. A restored backup's deletions keep version 0.

**Test.** `crates/cli/tests/serve/deleting.rs`: `an_earlier_version_s_backup_keeps_only_the_deletions_that_stood_at_the_upgrade`.

**Cost.** One small row for each room, also on the replicas. Only 4,096 undone deletions are remembered for long, and these go first.

## Still open

If the server never ran this version before the restore, the deletion stays. No fix is possible: both disks are then the same as if the operator had deleted the room on this server alone, and meant it.
It also stays if the folder was upgraded by a build from before this fix, or if a plain copy of the old folder is put back and no note of its age shows that at the start.
`roomstate delete-room --undo` brings the room back from the replica. `a_backup_that_is_restored_at_the_upgrade_denies_no_room` is expected to fail.
