# A member denied an event that waited in the room which it was fetching

**How it showed.** A wiped server had joined again, and was a member on its way to being a resident. It acknowledged a posted event, and then gave 404 for the state there.

**Found by.** [The promise check](../../tools/promise-check/README.md), with seed 73129 of `staged`.

**Cause.** The member answers until the handover, and asks only its witnesses. The layer that keeps known events from being denied looked among the parked ones, and not in the room.

**Fix.** `never_deny_known` looks in that room too before it lets a member's 404 pass.

**Test.** The scenario `member-denies-no-event-that-was-posted-to-it`.

**Cost.** One job for such a 404.
