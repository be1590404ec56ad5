# A new resident's `explain` called an event unknown whose state it was giving

**How it showed.** A member gave the state at an event, and became a resident that lacked it. [Its state was still given](a-new-resident-denies-what-it-had-resolved.md), but `explain`, `state_ids`, `search` and `graph` said 404.

**Found by.** Somebody who made or tested the fixes after `9ed6d44`. Who it was is not recorded.

**Cause.** Only the endpoints that a member has consulted the list of such events.

**Fix.** The layer that keeps every endpoint from denying a parked event sees to these too. The answer is 409, with the event itself as `missing`.

**Test.** `member_joins::the_answers_and_links_of_a_member_hold_while_it_lacks_the_event_as_a_resident`.

**Cost.** On a server that was once a member of the room, a request that names an event takes one more turn in that room.
