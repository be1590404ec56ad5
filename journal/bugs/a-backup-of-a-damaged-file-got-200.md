# A backup of a damaged file got 200

**How it showed.** A bit flipped in a room's file while the server ran. The server named no loss, and gave a backup, which replaced the last good one. After a restore, 290 of 300 messages had no state.

**Found by.** A tester of the operator's tools.

**Cause.** A backup copied the file's bytes, and looked at no checksum. A running server may never read its old pages again.

**Fix.** Once a file has been read, and while it is still frozen, a second connection checks all of it, past SQLite's cache and beside the room's worker. Damage cuts the transfer off, and is then handled like any that a read has met. `?partial=true` skips the check.

**Test.** `a_backup_of_a_file_that_was_damaged_under_a_running_server_fails` in `crates/cli/tests/serve/maintaining.rs`.

**Cost.** A backup reads each file about three times, and pauses after it. Damage that it finds in `server.db` stops the server until its next start. The status is still 200, because it has been sent by then.
