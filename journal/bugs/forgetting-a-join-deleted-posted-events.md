# Forgetting a join deleted events that the operator had posted

**How it showed.** Events were posted to a room whose history was still being fetched, and acknowledged. After `forget-join` they gave 404.

**Found by.** Somebody who made or tested the fixes after `9ed6d44`. Who it was is not recorded.

**Cause.** Half a history once had to go with its join, or it would have passed for the room after a restart. A room now remembers by itself that it has never been whole.

**Fix.** A room to which the operator has posted other servers' events stays, and gives no current state until it is whole. `delete-room` removes it.

**Test.** `rejoining::forgetting_a_join_keeps_the_events_that_were_posted_meanwhile`.

**Cost.** None.
