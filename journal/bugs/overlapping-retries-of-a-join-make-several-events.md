# Overlapping retries of a member's join through a resident make an event each

**How it showed.** A member's second user joined a restricted room. The request came three times at once under one transaction ID. The room got three joins.
Two requests were answered with different events, and the third with 503, since its event had been replaced before the feed brought it.

**Cause.** Such a join [carries its ID](a-retry-of-a-join-undid-a-leave.md), but by reading, the member learns of that only from its feed. Until then each request starts a handshake of its own.

**Fix.** None has been tried. Requests under one ID should take turns, and the member should note the signed event before it sends it.

**Test.** `overlapping-retries-of-a-join-make-one-event` in `tools/known-issues`, which is expected to fail.

**Cost.** None.
