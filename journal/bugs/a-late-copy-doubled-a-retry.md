# A retry made a second event, because the first one's copy arrived after the refill

**How it showed.** In 2 of about 2,100 seeds of the simulation, a server with replicas refused a send for want of a copy, and lost its disk. It refilled from all its replicas, and the client's retry made a new event. Then the first event's copy, still on its way, reached a replica.

**Found by.** The simulation.

**Cause.** Hearing every replica shows what they have, and not what is on its way to them from our own earlier start.

**Fix.** Each copy carries a *ticket* from its receiver. That changes when the receiver starts, and when the sender asks for the list of rooms in another run, which waits for the copies that are being saved. An old ticket is refused with the new one, so a running sender tries again at once, and one that has stopped cannot. At first the sender named its own term, but a receiver that had restarted too took a dead run's term for a new one.

An event that was never acknowledged can still be with a server that is no replica and is out of reach. Nobody can ask for that one, so [its retry makes the same event](a-refused-event-comes-back-and-doubles-a-retry.md).

**Test.** `catching_up::a_copy_from_before_its_sender_s_last_start_is_refused` and `a_server_whose_ticket_a_late_request_has_ended_gets_another`.

**Cost.** New parameters between replicas, and one more round trip for a copy that is sent just after a start.
