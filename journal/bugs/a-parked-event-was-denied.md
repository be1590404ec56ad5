# An acknowledged event that was parked got 404 from every endpoint but one

**How it showed.** An event was acknowledged before its room's create event or its key had come. `state/{event}` gave 409, but `state?at=`, `entry`, `entries`, `history`, `state_ids` and `events/{event}` gave 404.

**Found by.** The outside checks of `9ed6d44`.

**Cause.** Only `state/{event}` looked among the parked events. The others asked the room alone, and could also name a parked ancestor as missing.

**Fix.** The look-up is now shared, in `server/src/api/unresolvable.rs`. Whenever a room lacks an event that a request names, the parked events are consulted before the answer is given.

**Test.** `catching_up::no_endpoint_denies_a_parked_event`.

**Cost.** `events/{event}` can now give 409. A parked event is not handed out, since its signature may be unchecked.
