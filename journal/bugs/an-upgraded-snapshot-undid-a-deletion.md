# A room that was deleted before the upgrade came back with a snapshot from before the deletion

**How it showed.** The replica showed the loss and handed the deletion back, but the room was served again.

**Found by.** A model that tested [the marks](a-returning-replica-deleted-a-restored-room.md), which caused it.

**Cause.** The upgrade marked every held room before a replica could show that the folder was old, and an earlier version's deletion ends no mark.

**Fix.** That first mark has the last version that its folder knew, and an old deletion with a higher one ends it. A room gets a mark of its own as soon as it may serve.

**Test.** The scenario `deletion-from-before-the-upgrade-outlasts-a-snapshot`, which needs the earlier programs, and `an_upgrade_s_mark_gives_way_only_to_a_deletion_that_its_folder_had_not_seen` in `store/tests/deleting.rs`.

**Cost.** Between that start and its first serving, versions decide as they did before the upgrade.
