# One stranger that tried many rooms could end the fetching of an honest far side

**How it showed.** In the code that decides, ten small scratch files of one address made an honest file of less than half the limit too large.

**Found by.** Somebody who made or tested the fixes after `9ed6d44`. Who it was is not recorded.

**Cause.** When all files were over `limits.stranger_history_mib`, each file had the same share, and a stranger can have one in every room for as long as it
keeps an ancestor coming.

**Fix.** Each address has the same share.

**Test.** `a_stranger_that_tries_many_rooms_has_one_share_of_the_scratch_files` in `crates/node/src/sync/entrants.rs`.

**Cost.** None.
