# A state event without a `txn_id` merged no lagging branch, so banning a moderator undid its ban

**How it showed.** A moderator's late message was due to be merged. Forty topic changes merged nothing, and a ban of that moderator 35 seconds later undid its earlier ban.

**Found by.** A tester of [the fix for a change back](a-change-back-was-taken-for-a-retry.md), which had caused it.

**Cause.** The check for a retry asked for the parents of a new event. That counts as the merge, and begins a new quiet period, so the event itself found none due.

**Fix.** The check reads `Present::state_with_own`, which changes nothing.

**Test.** `looking_for_an_earlier_try_does_not_use_up_a_merge_that_is_due` in `crates/server/tests/floods.rs`.

**Cost.** None.
