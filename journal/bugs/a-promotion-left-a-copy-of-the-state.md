# A member's copy of the state could outlast its promotion, and nothing erased from it

**How it showed.** After some promotions during which the server was killed, a file stayed in `states/`. That was not reproduced, so the test puts the file there.

**Cause.** Only the promotion itself removed the file. The work that opens it is not waited for.

**Fix.** Each start removes the copy of every room in which the server has become a resident.

**Test.** `rejoining::a_copy_of_the_state_that_a_promotion_has_left_goes_at_the_next_start`.

**Cost.** None.
