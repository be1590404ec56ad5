# `audit` took a joined room that had lost its rows in two tables for one that was left

**How it showed.** A joined room's rows were deleted from `current_state_events` and from `local_current_membership`. `audit` and `diff` exited with 0.

**Found by.** Somebody who made or tested the fixes after `9ed6d44`. Who it was is not recorded.

**Cause.** Synapse itself empties the current state of a room that it has left, and only the second table [told the two
apart](an-audit-passed-a-database-that-lacked-rows.md). The absence of its rows is no proof of damage, since a merge can remove a room's last local membership.

**Fix.** The events must bear out that the room was left. The server's name is learnt from `users`. If one of its users is joined in the resolution of the forward
extremities, the current state is reported as missing. Without stored extremities, the newest events stand in for them. [A later fix](an-audit-misjudges-some-databases.md)
checks the extremities and the name themselves.

**Test.** `crates/cli/tests/real_rooms/databases.rs`: `a_room_that_has_lost_its_current_state_and_local_members_is_not_taken_for_a_left_one`, and against false
alarms `a_room_counts_as_left_if_its_forward_extremities_resolve_to_no_local_join`.

**Cost.** For a room that was left, the role must be able to read the column `name` of `users`, and the room's state is listed once more.
