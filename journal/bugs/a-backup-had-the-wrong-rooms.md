# A backup lacked rooms, failed for an unreadable one, or brought back a deleted one

**How it showed.** A server that had lost `server.db` gave a backup without the rooms of which it was a member. One unreadable room cut off every backup, also a partial one. A room that was created while a backup was read, and deleted later, came back with a restore, although a replica remembered its deletion.

**Found by.** A tester of the operator's tools.

**Cause.** The backup had its own, shorter list of the losses that can cost rooms. It took its rooms from the running server, after `server.db` had been sent. That list has closed rooms, which run no job, and newer ones, whose files a restore takes for the operator's.

**Fix.** A backup is refused whenever `GET /rooms` says `may_lack_rooms`. Its rooms are those that its own `server.db` lists. The files of an unreadable room are copied as they are.

**Test.** `a_server_that_may_lack_rooms_gives_no_backup_until_its_loss_is_accepted`, `a_backup_has_the_file_of_an_unreadable_room_as_it_is` and `a_backup_has_no_room_that_its_records_do_not_list` in `crates/cli/tests/serve/maintaining.rs`.

**Cost.** A restored server without replicas gives no backup until its loss is accepted. An unreadable room's files are not checked. A backup from an earlier version can still have a room that it does not list.
