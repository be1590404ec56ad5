# In a large file, one flipped bit dropped an acknowledged ban, and no loss was named

**How it showed.** A key in an inner page of a file over 64 MiB lost a bit. After a restart one waiting ban gave 404, and the server was ready.

**Found by.** The outside checks of `9ed6d44`.

**Cause.** A restart takes a record that a summary names and that it cannot find for one that was removed. The background check went from leaf to leaf, and so counted the record.

**Fix.** Each search for a range also asks for the record before it, which shows whether the search has passed one over. So the start itself notices. The background check also looks every record up by its key. [A later fix](a-large-file-s-structure-was-checked-late.md) has the whole structure checked at the start.

**Test.** `a_record_that_a_wrong_inner_key_hides_is_not_taken_for_a_removed_one` in `store`.

**Cost.** One more look-up for each range, and for each record in the background check.
