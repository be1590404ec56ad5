# A server that names no events in its answers got only 50 in two minutes

**How it showed.** A Matrix server that answers every transaction with an empty `pdus` got its first 50 events again and again, and the rest after 128 seconds. Synapse was not affected.

**Found by.** A tester of [the fix](a-joining-synapse-ignored-our-first-events.md) that caused it.

**Cause.** An ignored transaction counted as a failed one, which holds up the queue.

**Fix.** The queue goes on, and goes back when it has nothing else to send.

**Test.** `matrix_servers::a_matrix_server_gets_the_events_that_have_crossed_its_join`.

**Cost.** None.
