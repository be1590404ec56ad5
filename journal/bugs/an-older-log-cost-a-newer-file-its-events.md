# An older write-ahead log cost a newer, intact database its events

**How it showed.** A log from after 16 events lay beside a file with 40. The room came back with 16, and the loss was named.

**Found by.** Somebody who made or tested the fixes after `9ed6d44`. Who it was is not recorded.

**Cause.** SQLite and the repair both take a log's pages for the newer ones.

**Fix.** The number of the log's last commit is read from its frames. If the file alone has a higher one, and passes every check, the log goes to `damaged/` unused. That also covers a log which is cut short just after a checkpoint.

**Test.** `an_older_log_beside_a_newer_file_costs_nothing` in the store's `damage.rs`.

**Cost.** After a crash each log is read once more.
