# Events that crossed a Synapse's join were never sent to it

**How it showed.** A ban was made between a Synapse's `make_join` and its `send_join`. Synapse showed that user as joined until one of our users spoke again.

**Found by.** A tester of the clients and connectors.

**Cause.** Its queue began at the join's place in the log. An earlier event that is no ancestor of the join was neither in the queue nor in the state that it was given.

**Fix.** The queue begins after the join's newest parent, at most 1,024 events back. A branch that the template had left out is still fetched by Synapse once an event merges it.

**Test.** `matrix_servers::a_matrix_server_gets_the_events_that_have_crossed_its_join`.

**Cost.** None.
