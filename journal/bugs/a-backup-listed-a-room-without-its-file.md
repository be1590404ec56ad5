# A backup listed a room without its file or its deletion

**How it showed.** A room was deleted while a backup was read, and the backup succeeded. After a restore and `roomstate accept-loss`, the room was back with only its create event, and `caught_up: true`.

**Found by.** A tester of the fix for [a backup's rooms](a-backup-had-the-wrong-rooms.md), which caused this.

**Cause.** The archive's `server.db` was from before the deletion, and a listed room that was gone was passed over.

**Fix.** The transfer is cut off if such a room is deleted, or is being deleted.

**Test.** `a_backup_is_cut_off_if_a_room_that_it_lists_is_deleted` in `crates/cli/tests/serve/maintaining.rs`.

**Cost.** Such a backup has to be taken again.
