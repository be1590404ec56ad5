# A new display name got 200, and never reached a room that was briefly out of reach

**How it showed.** A member was cut off for some seconds, or a server had just started. The room kept the old name for good.

**Found by.** A model that tested the client API, and a model that checked a record of all clients against the promises.

**Cause.** Each room's error was dropped, also for the name that follows a verified join.

**Fix.** The account lists the rooms that are owed its name, in the same row, so replicas have that too. The request tries each once, and the server goes on by itself, also after a restart.

**Test.** The scenarios `new-display-name-reaches-a-room-after-a-cut` and `new-name-reaches-the-room`.

**Cost.** Two more writes of the account for each join through another server.

**What failed.** Answering 503 was not built: one dead room would fail every change of name.

**What the first fix got wrong.** A model that tested it found that an owed name could replace a nickname that the user had set in that room since. Setting one's own membership now takes the room off the list, and the two take turns.
