# `audit` passed a room whose ban had vanished with a forward extremity, and called the ban wrong while it was still there

**How it showed.** On a real Synapse a ban was on a side branch, whose forward extremity was deleted: by the admin API, or as a lost row far behind a later event.
`audit` reported a wrong current state, which "should have" the banned user's join. Once Synapse had resolved its current state again, the ban was gone, and
`audit` exited with 0.

**Found by.** Somebody who made or tested the fixes after `9ed6d44`. Who it was is not recorded.

**Cause.** [The rules for forward extremities](an-audit-misjudges-some-databases.md) asked only whether Synapse could have dropped one. The present was the
resolution of those that were left, so the dropped branch was never held against the current state.

**Fix.** The accepted branches that lead to no stored extremity are resolved together with the stored ones, even if a purge has made outliers of them. If that changes the current state, the room is
`incomplete`, whoever has dropped them, and a stored entry that agrees with this resolution is not called wrong. A branch that is less deep than a gap in the present's
past is left out, as in a dump. The missing events may build on it or not, the rows are the same, and after each new join or long absence they do.
A current state that still has such a branch's entry is reported as wrong, and marked as assumed. Its bans [are looked for all the same](a-ban-vanished-behind-a-gap.md).

Random histories with gaps, purges and the admin API also give wrong states at events. Synapse's own resolver, run on the same tables, found the same events and entries.
Each goes back to a state that Synapse was told at a gap, and that its events have contradicted since.

**Test.** `crates/cli/tests/real_rooms/databases.rs`: `a_ban_that_went_with_its_forward_extremity_is_not_passed_over`,
`a_ban_that_has_outlasted_its_forward_extremity_is_not_called_wrong`, `a_purged_branch_counts_as_dropped_and_an_out_of_band_membership_does_not` and `a_former_forward_extremity_may_lie_behind_a_later_gap`.

**Cost.** One more walk over each room's events, and one more resolution if it has such a branch. Exit code 3 after the admin API has deleted an extremity that mattered.
