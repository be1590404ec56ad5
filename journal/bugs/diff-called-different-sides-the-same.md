# `diff` exited with 0 where the sides differed

**How it showed.** An export lacked Synapse's newest events in a room that needs an invite. And of two databases, one
had lost a ban from its stored states. Both pairs were called the same.

**Found by.** The outside checks of `9ed6d44`.

**Cause.** A refused `make_join` was taken for no forward extremities. Databases were compared by our own resolution of
their events, and never by what they had stored.

**Fix.** It asks `make_join` for a user who is joined already, and is `incomplete` if that fails too. A database's wrong
states and verdicts are counted, and give exit code 1.

**Test.** `crates/cli/tests/real_rooms/databases.rs`:
`diff_tells_of_a_database_that_has_not_stored_what_its_events_give`, and `crates/cli/tests/serve/matrix_servers.rs`:
`diff_learns_the_heads_of_a_private_room_or_says_that_it_has_not`.

**Cost.** A database's stored states are all compared, as in an audit. The JSON has a new status and a new field.
