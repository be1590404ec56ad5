# `audit` blamed a sound database for what followed from content that had been pruned

**How it showed.** A merge dropped a guest's invite under power levels that were later redacted and pruned. `audit` reported a wrong state for the topic that the
guest had set, and missing rows if the guest was the server's last user. So it did for a pruned join of a restricted room in version 8, and for a state after a gap
that had an invite under pruned levels.

**Found by.** Somebody who made or tested the fixes after `9ed6d44`. Who it was is not recorded.

**Cause.** It guessed which entries could rest on pruned content, by following [a user's own memberships](an-audit-blamed-a-leave-under-pruned-levels.md) back to
an invite. Anything else can rest on them too. The test for a room that was left ignored pruning.

**Fix.** The guess is gone. Where a merge differs from the stored state, the resolver traces it. A check is uncertain if it needs stripped content, or may read a
key that an uncertain check has written. Every other check came out for Synapse as it does here, so only a difference at an uncertain key is in doubt, with all that
follows. So is a stored state with an event whose verdict is in doubt, what cites an outlier that Synapse has rejected under pruned levels, and the present of a
left room whose extremities merge with an uncertain key. All of those give exit code 3.

**Test.** `crates/cli/tests/real_rooms/databases.rs`: `a_merge_that_rests_on_pruned_levels_is_not_called_wrong`,
`a_room_that_was_left_by_a_merge_under_pruned_levels_lacks_no_rows`, `a_merge_that_checks_a_pruned_join_again_is_not_called_wrong` and
`an_outlier_whose_verdict_rests_on_pruned_levels_makes_no_later_event_wrong`.

**Cost.** True damage at an uncertain key is counted as `incomplete`: with other content, a sound Synapse would have stored just that. In a room with pruned events,
each merge that differs is resolved once more.
