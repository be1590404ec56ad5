# A refused import deleted a running server's write-ahead log

**How it showed.** `roomstate import` was run on a busy server's folder, and was refused. About once in 600 times it had removed `server.db-wal` first. The server went on acknowledging into the removed file, and a kill then cost a join.

**Found by.** A tester of the operator's tools.

**Cause.** The only lock was SQLite's, and the log is judged before SQLite opens the file. If the server made a checkpoint between the reading of the log and that of the file, the log looked like an old one beside a newer file, and was set aside.

**Fix.** `Store::open` first locks the folder itself. The lock lasts as long as `server.db` is open.

**Test.** `a_folder_that_is_in_use_is_refused_before_its_log_is_judged` in `crates/store/tests/opening.rs`.

**Cost.** One more open file. On a file system that cannot lock a folder there is a warning, and only SQLite's lock. A server of an earlier version takes no lock on its folder either.
