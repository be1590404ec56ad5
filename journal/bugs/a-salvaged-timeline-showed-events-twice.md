# A member showed events twice after its `server.db` was deleted

The promise check failed promise 27 at `6514b346`, on seed 8820417. The member's `server.db` had been deleted, and its write-ahead log had stayed.
The record shows a timeline that had its first 7 and its last few rows, and nothing between. One of those last events came again seven seconds later.

A member drops its timeline after damage, since a row whose position is lost is found neither by a second delivery nor by a redaction. It asked for the cause
`damaged`, as it did at `3609784e`. A deleted file is salvaged in the same way, but its cause is `commits_missing`.

Dropping the timeline for every such loss would do so too when only the count is gone, and the file is whole. So the loss now says whether the records were salvaged,
and the users' index asks the same question. The test shows that the salvaged rows are dropped. It does not reproduce the doubling, which depends on which pages the log has.
