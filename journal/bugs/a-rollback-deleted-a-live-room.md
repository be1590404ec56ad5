# After a rollback and a second upgrade, both replicas deleted a live room

**How it showed.** A pair deleted a room, and went back to `9ed6d44`, which opened the folders. The deletion was undone there, and events were acknowledged. At the next upgrade both deleted the room, and named no loss.

**Found by.** A tester of the operator's tools.

**Cause.** Both programs said "store format 3", but the earlier one knows no versions of rows. It removed the row of the deletion and left its version. That looks like damage, so the replica's copy of the deletion won.

**Fix.** The store format is 4. A folder of format 3 is taken as it is and stamped anew, and the earlier program then refuses it.

**Test.** `damage::a_folder_of_store_format_3_is_kept_and_then_closed_to_the_program_that_wrote_it`.

**Cost.** Going back takes the backup from before the upgrade.
