# After pruning, `audit` reported a reset that never happened, or missed one and exited with 0

**How it showed.** On a real Synapse a merge checked an invite again, under power levels that were pruned later. The merge was itself an invite for the same user.
Depending on the levels, pruning turned exit code 0 into a `state_reset`, or a true `state_reset` into exit code 0.

**Found by.** Somebody who made or tested the fixes after `9ed6d44`. Who it was is not recorded.

**Cause.** A merge was [in doubt](an-audit-blamed-what-followed-from-pruned-content.md) only if it differed from the stored state. Synapse stores the state after an
event, which says nothing about what that event has replaced.

**Fix.** If a merge's parents differ at its own key, and that key is uncertain, the state before it counts in `after_pruning`, and no reset of that key is reported
there. Its other keys and all later events are judged as before.

**Test.** `crates/cli/tests/real_rooms/databases.rs`: `a_reset_that_rests_on_pruned_levels_is_in_doubt_if_its_merge_has_overwritten_it`.

**Cost.** In a room with pruned events, each such merge is traced. If its key is uncertain, the exit code is 3.
