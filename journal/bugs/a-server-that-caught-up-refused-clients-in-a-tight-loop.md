# A server that was catching up refused its clients so fast that a fault test failed

**How it showed.** One run of `roomstate-lab faults --seed 1 --seconds 20` gave 194 of 2,045 current states, where a tenth is required. Nothing was lost or
wrong.

**Found by.** `roomstate-lab faults`.

**Cause.** A restarted replica waits for all the others. After a blackout, overlapping faults kept one out of reach for six seconds. Each request for the
present got its 503 at once, and its client asked again, hundreds of times a second. A request that came a moment before the room had caught up was refused too.

**Fix.** A question about the current state and a new event wait up to a quarter of a second for the room. That does not shorten an outage: it answers the
requests near its end, and bounds how often a client is refused. The fault test is unchanged. Six runs on a busy machine gave 43 to 57%.

**Test.** `replicating::a_request_for_the_present_waits_for_a_room_that_catches_up_before_it_is_refused`.

**Cost.** Such a 503 comes a quarter of a second later, so a client that fails over to another server loses that time. The lab's clients wait for each answer,
so they make fewer requests while a server catches up.
