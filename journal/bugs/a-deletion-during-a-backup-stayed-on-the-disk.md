# What was deleted during a backup stayed in `server.db`

**How it showed.** After `delete-room` during a backup, the room's parked events could still be read in `server.db-wal` when the backup had ended.

**Found by.** A tester of the operator's tools.

**Cause.** The remains of deleted rows cannot be removed while a backup reads the file. Deleting a room and forgetting a join each tried once.

**Fix.** Both then try again every second, as redactions do.

**Test.** `crates/cli/tests/serve/maintaining.rs`: `what_is_deleted_during_a_backup_leaves_the_disk_after_it`.

**Cost.** None.
