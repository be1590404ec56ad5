# Each retry of a refused `createRoom` made another room

**How it showed.** Five 429s and one success left the user in six rooms. A request with bad power levels left half a room.

**Found by.** A model that tested the client API.

**Cause.** Each try drew a new transaction, and the first events were judged only as they were added.

**Fix.** An equal request, first events included, goes on with the room or the alias that a refused one has left. Those events are judged before the room is made.

**Test.** The scenario `repeated-creation-makes-one-room`.

**Cost.** None known. Matrix gives `createRoom` no transaction ID, so a retry after a restart still makes another room.

**What the first fix got wrong.** A model that tested it found that a request with other invites took up the same room, also after it had been used, so one user read another's chat. Now the whole request must be equal, and the room must have nothing but its first events.
