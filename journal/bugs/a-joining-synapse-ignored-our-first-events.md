# A Synapse ignored the events that we sent while it was still joining

**How it showed.** A ban that had crossed its join was pushed before Synapse had stored the room. It answered 200, and showed the banned user as joined while the room was quiet. That happened in half of the runs, and always if the answer to `send_join` took a second.

**Found by.** A tester of [the fix](events-that-crossed-a-synapse-s-join-were-not-sent.md) that first sent those events.

**Cause.** Synapse passes over the events of a room that it does not know, and we took any 200 for a delivery.

**Fix.** Its answer then names no event. Until a follower has named one, such events are sent again after growing pauses, under new transaction IDs, for two minutes at most. Later events do not wait for that.

**Test.** `matrix_servers::a_matrix_server_gets_the_events_that_have_crossed_its_join`.

**Cost.** A server that never names events in its answers gets repeats for two minutes after its join and after each of our starts.
