# A member's join stayed parked on its replicas for ever

**How it showed.** `status` exited with 3, and the guide's export refused.

**Found by.** A model that tested the operator's tools.

**Cause.** The event was copied to replicas, none of which would ever hold its room.

**Fix.** Only the join's record is copied, which has the event. A knock or a decline in a room that is not held has only its rows copied.

**Test.** The scenario `replicas-of-a-member-park-nothing` in `tools/known-issues`.

**Cost.** Events that earlier versions have parked stay.
