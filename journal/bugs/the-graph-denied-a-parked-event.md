# The inspector's graph and the assumptions denied a parked event

**How it showed.** An event was acknowledged before its room's create event or its key had come. `graph?at=`, `gaps`, `assumed?at=` and the making of an assumption gave 404.

**Found by.** Somebody who made or tested the fixes after `9ed6d44`. Who it was is not recorded.

**Cause.** Each endpoint had to remember to look among the parked events, and these did not.

**Fix.** One layer stands before all endpoints. If a request's path or query names a parked event, a 404 becomes the 409 that says what it waits for.

**Test.** `catching_up::no_endpoint_denies_a_parked_event`, with five more endpoints.

**Cost.** Those endpoints can give 409.
