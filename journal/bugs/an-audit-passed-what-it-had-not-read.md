# `audit` passed a database that it had not read, and blamed a sound one

**How it showed.** With one damaged row of `event_json` it looked at 2 of 35 events, and exited with 0. When a remote
server showed a new key under its old ID, it called a valid ban a wrong stored state.

**Found by.** The outside checks of `9ed6d44`.

**Cause.** All events without a state were taken for outliers. An entry whose event could not be judged was compared
like any other.

**Fix.** The audit reads which events Synapse holds as outliers, and is `incomplete` if any other has no state. Rows
that cannot be read count as waiting in all commands. An entry whose event the source has, but which cannot be judged,
is counted as incomplete and gives no wrong state, verdict or reset. An event with a wrong signature still stays out,
since a changed key cannot be told from a forgery.

**Test.** `crates/cli/tests/real_rooms/databases.rs`: `a_row_that_cannot_be_read_makes_a_database_incomplete`,
`events_that_have_lost_their_stored_states_after_a_gap_are_not_passed_over` and
`an_entry_whose_event_cannot_be_judged_is_not_called_wrong`.

**Cost.** Such a database exits with 3. The finding `incomplete` has two more fields.
