# `audit` and `diff` passed a database that had lost its stored states

**How it showed.** With rows of `event_to_state_groups` deleted, or with `current_state_events` or
`event_forward_extremities` emptied, both commands exited with 0. A room without its row in `rooms` was not audited at all.

**Found by.** Somebody who made or tested the fixes after `9ed6d44`. Who it was is not recorded.

**Cause.** They compared what was stored. Where nothing was, there was no difference. A sound Synapse has no such rows for
outliers and for rooms that it has left, and nothing told those cases from damage.

**Fix.** The tables are held against each other. An event that is no outlier must have a state group. An event that has
one, or is a forward extremity, must be in `events`. A room with a current state or a joined local user must have both a
current state and forward extremities that are no outliers. A room that any of those tables has must be in `rooms`, under
its version. What lacks is reported as `missing_rows`, or the room as skipped, with exit code 3. Losses in the other
tables already showed as wrong states, wrong verdicts or unreadable events. An event that is gone from every table cannot
be told from a gap.

**Test.** `crates/cli/tests/real_rooms/databases.rs`: `no_table_loses_rows_unnoticed`,
`a_room_is_audited_as_long_as_any_table_has_it` and `what_synapse_itself_leaves_out_is_not_missing`.

**Cost.** One more query over each room's events, and one over the current states to list the rooms. The table
`local_current_membership` is read too. `--json` has the new field `missing_rows`.
