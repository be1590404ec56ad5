# The late retry of a join let in a user who had left since

**How it showed.** A member's user who was in the room joined once more under a transaction ID, and left. The member lost its disk, and a retry of that request let the user in again.
In a restricted room no disk had to be lost.

**Found by.** Somebody who made or tested the fixes after `9ed6d44`. Who it was is not recorded.

**Cause.** A member's join that its own state forbids goes through a resident, and that path ignored the ID. So that its retry made no second event, any request for a user's own
membership [was answered with an equal event in force](a-retry-undid-a-later-change.md), which did not carry the ID either.

**Fix.** The event that goes through a resident carries the ID too, and the exception is gone.

**Test.** `sending::a_late_retry_of_a_repeated_join_undoes_no_leave_after_a_lost_disk` and `sending::a_retry_of_a_join_that_a_resident_has_vouched_for_makes_no_second_event`.

**Cost.** A join with a new ID adds an event although the user is in the room, and a leave with a new ID gets 403 if the user has left.
