# Overlapping retries of a member's join through a resident make an event each

**How it showed.** A member's second user joined a restricted room. The request came three times at once under one transaction ID. The room got three joins.
Two requests were answered with different events, and the third with 503, since its event had been replaced before the feed brought it.

**Found by.** Somebody who made or tested the fixes after `9ed6d44`. Who it was is not recorded.

**Cause.** Such a join [carries its ID](a-retry-of-a-join-undid-a-leave.md), but by reading, the member learns of that only from its feed. Until then each request starts a handshake of its own.

**Fix.** Requests under one ID take turns. The event's [plan](a-refused-event-comes-back-and-doubles-a-retry.md) is saved before a resident gets it, and a retry hands the same event to the
same resident. No other resident is tried under that ID, since the first may keep the event whatever it answers. For the same reason no resident is asked once the witnesses have refused
an event under that ID.

**Test.** `sending::overlapping_retries_of_a_join_that_a_resident_vouches_for_make_one_event`.

**Cost.** If a resident gives a template and then fails, the request fails until that resident is back. The error says that a new ID tries another, and that resident is then asked last.
