# `audit` blamed a sound database for a merge that had dropped an invite and its refusal

**How it showed.** A former member was invited and declined, or joined and left, while another branch raised the level for invites. The merge dropped all of that.
Once those levels were redacted and pruned, `audit` reported a wrong stored state.

**Found by.** Somebody who made or tested the fixes after `9ed6d44`. Who it was is not recorded.

**Cause.** Only [a join](an-audit-blamed-a-join-under-pruned-levels.md) was followed back to the invite. A user's own leave depends on the earlier membership too.

**Fix.** Every membership that its own user has sent is followed back.

**Test.** `crates/cli/tests/real_rooms/databases.rs`: `a_merge_that_rests_on_pruned_levels_is_not_called_wrong`.

**Cost.** In a room with pruned levels, a true fault in an invited user's leave at a merge is counted as `incomplete`.
