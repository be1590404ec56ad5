# A new display name missed a room that was being joined

**How it showed.** Both requests got 200, and the room kept the old name. The same held for a new room.

**Found by.** A model that tested the clients and connectors.

**Cause.** The name's request listed the rooms before the join was there, and the join had read the old name.

**Fix.** Each looks again after its own write: a join or a creation at the name, and the name's request at the rooms.

**Test.** The scenario `new-name-reaches-a-room-that-is-joined-meanwhile`.

**Cost.** A second list of the rooms for each new name.
