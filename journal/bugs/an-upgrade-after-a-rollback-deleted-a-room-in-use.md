# An upgrade after a rollback deleted a room that was in use, or brought a deleted one back

**How it showed.** A replica was upgraded, deleted a room, and went back to the earlier program and its backup. The room was used again. The next upgrade deleted it with those events.
The other way round, a room that was deleted after the rollback came back.

**Found by.** A model that tested upgrades.

**Cause.** The other replica kept the marks and endings of the first upgrade. The earlier program passes over them, so nothing answered them.

**Fix.** A folder that has just been converted, and in which neither its notes nor its replica see a loss, has the last word. If a handed-back row would delete a room
that it wants, the room gets a new mark. If it would bring back one that it has deleted, that mark is ended.
Comparing versions fails, since the rolled-back folder need not have written any row.

**Test.** `a_folder_that_was_rolled_back_has_the_last_word_and_one_that_is_restored_has_not`, and the scenarios `room-outlasts-the-upgrade-after-a-rollback` and `deletion-after-a-rollback-outlasts-the-upgrade`.

**Cost.** If the replica is given up during the second upgrade and returns later, the deleted room comes back, and must be deleted again.
