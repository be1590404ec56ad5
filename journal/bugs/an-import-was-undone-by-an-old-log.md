# An import beside a leftover write-ahead log succeeded, and was then thrown away

**How it showed.** A killed server's room had lost its `.db` and kept its `-wal`. `import` said that 36 events were resolved, and the server then held one.

**Found by.** The outside checks of `9ed6d44`.

**Cause.** The new file was renamed into place, and SQLite applied the old log to it.

**Fix.** The old log is moved to `damaged/` before the rename.

**Test.** `salvaging::an_import_is_not_undone_by_a_write_ahead_log_that_was_left_behind`.

**Cost.** None.
