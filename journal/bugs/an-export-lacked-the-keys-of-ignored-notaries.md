# An export lacked the keys that had come from notaries who are no longer believed

**How it showed.** With `believe_room_notaries = false`, the move left out a vanished server's events, and all later ones.

**Found by.** A model that tested the operator's tools.

**Cause.** `GET /keys?room_id=` and the room's documents had only the keys that count for new events.

**Fix.** Both add what the room's file has. Mending only the first did not help, since the guide's script reads the second.

**Test.** The scenario `move-without-room-notaries-keeps-every-event`.

**Cost.** None.
