# Two unforced deletions in turn destroyed acknowledged events

**How it showed.** A server left a room and deleted it, since a second had its last events. That one deleted it too, and the third never learnt of the leave.

**Found by.** A model that tested the fixes to losses and deletions.

**Cause.** [A deletion counted](a-deletion-destroyed-undelivered-events.md) only its own server's events.

**Fix.** It also counts those of the servers that have no user left in the room, and no longer takes their word. Going by the list of known residents that have gone did not cure the scenario.

**Test.** The scenario `deletions-in-turn-destroy-no-event`.

**Cost.** None.
