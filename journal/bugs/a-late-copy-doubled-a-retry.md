# A retry made a second event, because the first one's copy arrived after the refill

**How it showed.** In 2 of about 2,100 seeds of the simulation, a server with replicas refused a send for want of a copy, and lost its disk. It refilled from all its replicas, and the client's retry made a new event. Then the first event's copy, still on its way, reached a replica.

**Cause.** Hearing every replica shows what they have, and not what is on its way to them from our own earlier start.

**Fix.** A request for copies or for the list of rooms names a *term*, which is new at each start. A new term waits for the copies that are being saved, and ends the sender's earlier terms, whose copies are refused from then on. A running server that is told that its term has ended takes another, so a late request cannot shut it out.

An event that was never acknowledged can still be with a server that is no replica and is out of reach. Nobody can ask for that one, so [its retry is a new event](a-refused-event-comes-back-and-doubles-a-retry.md).

**Test.** `catching_up::a_copy_from_before_its_sender_s_last_start_is_refused` and `a_server_whose_term_a_late_request_has_ended_begins_another`.

**Cost.** A new parameter between replicas.
