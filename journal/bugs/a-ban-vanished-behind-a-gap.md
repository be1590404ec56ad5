# `audit` passed a room whose ban had vanished with a branch that was older than a gap

**How it showed.** On a real Synapse a ban was on a side branch. Then came a gap, whose state had the banned user's join, and the admin API dropped the ban's forward
extremity. At the next fork the ban left the current state, and `audit` exited with 0.

**Found by.** Somebody who made or tested the fixes after `9ed6d44`. Who it was is not recorded.

**Cause.** A branch that is less deep than a gap [was taken for its ancestor](a-ban-vanished-with-its-forward-extremity.md), since the rows are the same either way.
But here that does not matter: either the branch was dropped, or the gap hides a reset.

**Fix.** Each state event that Synapse has accepted as it arrived, and that leads to the present only through a gap, is held against the present. It is a `state_reset`
of the kind `gap` if its key has gone back to an entry that it had replaced, or to none. So is a ban or a kick that the user's present membership does not descend from,
unless another has stood in for it. Resolving such branches with the present would not do: after each new join they are true ancestors, and
[that merge undoes sound entries](a-stale-branch-made-a-sound-database-incomplete.md). [One case is left](a-branch-behind-a-gap-is-not-missed.md).

**Test.** `crates/cli/tests/real_rooms/databases.rs`: `a_ban_that_was_dropped_before_a_gap_is_not_passed_over` and
`only_another_ban_stands_in_for_one_that_was_dropped_before_a_gap`.

**Cost.** The IDs of those events are held, and each of their keys is looked up in the present. Where a ban and the present each end a long chain of one user's
memberships, the time is quadratic: a debug build took 1.5, 3.6 and 11 seconds for the whole audit with two chains of 8,000, 16,000 and 32,000.
