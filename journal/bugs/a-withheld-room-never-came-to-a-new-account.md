# A room that was withheld from a new account never came to its client

**How it showed.** On a server that had accepted a loss, a new user joined a restricted room before its space had come. Her client had that room without any state, for good.

**Found by.** A model that tested the connectors.

**Cause.** The sync left the room's news out while her name was in doubt there, and her token passed them.

**Fix.** The account notes the rooms that a sync has withheld. Once one is cleared, the stream gives it anew.

**Test.** The scenario `new-name-s-sync-has-a-room-that-came-before-its-space`.

**Cost.** The server's other users in that room get it anew too, once, with `limited`.
