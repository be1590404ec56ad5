# A damaged write-ahead log was neither salvaged nor kept if its count was lost too

**How it showed.** With one bit flipped in each log and the `.count` files gone, 1 of 40 events came back. The loss was named.

**Found by.** Somebody who made or tested the fixes after `9ed6d44`. Who it was is not recorded.

**Cause.** Only the count told that SQLite would drop commits, and a file that the operator has brought has none either.

**Fix.** A log also counts as damaged if one of its frames has a later commit than SQLite finds.

**Test.** `a_damaged_log_is_salvaged_although_its_count_is_lost_too` in the store's `damage.rs`.

**Cost.** A file that is brought without its count, and with a log that ends in half a commit, can be named as a loss.
