# Contacts that had left ended a join while the live one was slow

**How it showed.** A join named three contacts, of which two had left the room. The third took 3 seconds, and the join got 502 after 2.

**Found by.** A tester of the fix for [servers that have left](a-server-that-had-left-took-joins.md).

**Cause.** Their answers counted as refusals of the user, and so most contacts had refused.

**Fix.** They count as not named. The join ends early if most of the others refuse, or if there are no others.

**Test.** `contacts_that_have_left_do_not_cut_the_wait_for_a_slow_one_short` in `protocol/src/join/tests/mod.rs`.

**Cost.** If the only contact that has not left is silent, the join waits for its deadline.
