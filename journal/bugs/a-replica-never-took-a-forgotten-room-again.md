# After a forgotten join, a replica never took that room again, and the other's sends got 429

**How it showed.** A stalled join was forgotten on one replica, and the room joined on the other. No send there got its copy.

**Found by.** A model that tested the replicas.

**Cause.** The other's list of rooms had not changed, so it was not read again.

**Fix.** It is read again when a replica wants a copy of a room that went with a join, and when a join ends a deletion.

**What else was weighed.** Reading it for every unknown room would take all rows anew for each new room.

**Test.** The scenario `replica-holds-a-room-again-after-a-forgotten-join`.

**Cost.** None.
