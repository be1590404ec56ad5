# A waiting join still outlasted a ban if it came from a stranger, or in a room with assumptions

**How it showed.** A server pushed a second user's join before it was in the room itself. Then it joined, and delivered that join's parent under a key that it had not published. It was banned and the room was closed.
It published the key, and read new messages. In a room with an assumption, a member could do the same with any missing parent.

**Found by.** Somebody who made or tested the fixes after `9ed6d44`. Who it was is not recorded.

**Cause.** [A waiting join was judged again](a-waiting-join-outlasts-a-ban.md) only if its deliverer had been in the room, and only without assumptions.

**Fix.** It is judged again whichever remote server has delivered it, and in any room. Beyond a bridged gap a join may wait for good, so it is acknowledged once it has an assumed answer. Its user then shows in the assumed state, and can be banned.
The ancestors of our own join are still taken as they come. [Catching up](a-join-from-catching-up-outlasted-a-ban.md) was a third way.

**Test.** `keeping::a_join_that_waits_as_a_stranger_s_or_beside_an_assumption_is_judged_again_too`. `a_join_beyond_a_gap_is_acknowledged_if_it_has_an_assumed_answer` guards the exception.

**Cost.** In a room with assumptions, a pushed join has its assumed answer worked out at once. One that overtakes its parents or its key has to be sent again, or is fetched.
