# An unfinished repair left a copy of a database, which no redaction reached

**How it showed.** Each read of a start was made to fail in turn, and the server was killed soon after. In some runs a `.rescued` file stayed for good.

**Found by.** Somebody who made or tested the fixes after `9ed6d44`. Who it was is not recorded.

**Cause.** SQLite reports a failed read as damage, so a repair began. The next start found the file sound, and only a repair removed the copy of an earlier one.

**Fix.** Opening a sound file removes that copy. The repair also reads every page twice before it gives it up, which it did not do for the later pages of a large row. The failed read is still named as a loss, although nothing is lost: a disk that gives errors is not one to trust silently.

**Test.** `an_unfinished_repair_leaves_no_copy_once_the_file_proves_sound` in the store's `damage.rs`, and `one_failed_read_costs_no_page` in its `remains.rs`.

**Cost.** None.
