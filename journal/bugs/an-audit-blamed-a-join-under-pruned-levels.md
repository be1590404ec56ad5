# `audit` blamed a sound database for a merge that had dropped an invite and its join

**How it showed.** A guest was invited and joined, while another branch raised the level for invites. The merge dropped both. Once those levels were redacted
and pruned, `audit` reported a wrong stored state.

**Found by.** Somebody who made or tested the fixes after `9ed6d44`. Who it was is not recorded.

**Cause.** A merge was [in doubt](an-audit-blamed-a-verdict-under-pruned-levels.md) only if a differing entry itself read pruned content. Here the entry was the
join.

**Fix.** A join is followed back through the memberships that it cites, to the one that let its user in.

**Test.** `crates/cli/tests/real_rooms/databases.rs`: `a_merge_that_rests_on_pruned_levels_is_not_called_wrong` and
`pruned_levels_excuse_no_entry_of_a_merge_that_does_not_rest_on_them`.

**Cost.** In a room with pruned levels, a true fault in an invited user's join at a merge is counted as `incomplete`.
