# A test failed now and then because its joins were siblings

**How it showed.** `a_member_says_that_it_is_stale_for_as_long_as_a_claimed_backlog_keeps_a_ban_from_it` failed on a busy machine with "the room has forked".

**Found by.** A developer, running the tests.

**Cause.** Its set-up took the room's only forward extremity after four joins in a row. Joins may share a template, and are then siblings.

**Fix.** The set-up merges them with a message, as does that of its neighbour. No check has changed.

**Test.** Those two, in `attacks/joins.rs`.

**Cost.** None.
