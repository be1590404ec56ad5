# A server that lost its folder and its notes denied a room that it had made without its replica

**How it showed.** It had dropped the replica, made a room, lost the machine, and named the replica again. The room got 404.

**Found by.** A model that listed what the documents admit.

**Cause.** Only the notes say whether a disk has run without its replicas. Without them it was assumed that it had not.

**Fix.** A loss records that the notes had not seen the lost disk. Until it is accepted, the local API gives 503 for a room that the server neither holds nor has deleted. The server is ready all the same, and other servers get their 404.
At first a client was still told that it is not in such a room. It now gets 503 for any room in which it is not known, whether or not that is held, so that it learns nothing of others' rooms. The refusal of a join stands.

**What else was weighed.** Treating it as a loss of the records would stop clients and new rooms after every replaced machine, and log everybody out.

**Test.** The scenarios `replica-that-comes-back-with-a-loss-hides-no-room` and `client-is-told-that-a-room-may-be-lost`.

**Cost.** After a replaced machine, a mistyped room ID gets 503 until `accept-loss`. `/sync` cannot name a room of which nothing is left, and gives a stand-in leave for one that its token names.
