# A member's copy of the state could outlast its promotion, and nothing erased from it

**How it showed.** After some promotions a file stayed in `states/`. It does so every time if the making of that file is delayed until the promotion is over.

**Found by.** Somebody who made or tested the fixes after `9ed6d44`. Who it was is not recorded.

**Cause.** The work that makes the file is not waited for, so it can come after the removal.

**Fix.** That work ends by looking for the state that it began from, which a promotion removes first. If that has gone, it removes the copy itself. For a crash in between, each start removes the copy of every room in which the server has become a resident.

**Test.** `no_copy_is_left_if_its_seed_has_been_removed_meanwhile` in `member/whole_state.rs`, and `rejoining::a_copy_of_the_state_that_a_promotion_has_left_goes_at_the_next_start`.

**Cost.** None.
