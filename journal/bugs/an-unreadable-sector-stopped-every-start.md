# One unreadable sector kept the server from ever starting again

**How it showed.** Each start failed if a write-ahead log, a count or a database's first page gave EIO, although the replica had everything.

**Found by.** A model that tested the replicas.

**Cause.** Those three reads passed the error on, and none called it damage.

**Fix.** Such a log is read sector by sector, and salvaged. Such a count begins anew, which is a known loss. SQLite's code for EIO is damage.

**Test.** The scenario `unreadable-sector-is-a-known-loss`.

**Cost.** None.
