# The last server in a room could neither talk nor leave, if it had once been a member

**How it showed.** Its notaries left, so it became a resident. Once the other residents had left too, every send got 429.

**Found by.** A model that tried to break [an earlier fix](a-resident-by-necessity-lost-an-event.md), which had caused it.

**Cause.** A stand-in for a member did not tell silent residents from none at all.

**Fix.** It acknowledges on its own disk if the room has no other server, or if each of up to 16 says that it is a member or speaks only Matrix.

**Test.** The scenario `last-server-in-a-room-can-talk-and-leave` in `tools/known-issues`.

**Cost.** Such an event has one disk, as on any resident without replicas. The last of a set of replicas is no such case: `last-replica-acknowledges-nothing-alone` shows that it refuses, also after `accept-loss`.

**What remains.** A server whose operator has named witnesses still refuses, until one of those joins or the operator joins with `until: resident`. A test in `sending` demands that.
