# A file that was cut inside a large row kept the server from ever starting

**How it showed.** Every start ended with `disk I/O error: Error code 522`, and named no loss.

**Found by.** The outside checks of `9ed6d44`.

**Cause.** That is SQLite's short read, which was taken for a failing machine. The tests of damage had no row larger than a page.

**Fix.** A short read counts as damage, so the file is repaired and the loss is named. Other read errors still stop the server.

**Test.** `a_file_that_is_cut_inside_a_large_row_is_a_known_loss` in `store/tests/damage.rs`.

**Cost.** None.
