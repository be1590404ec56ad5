# After damage to `server.db` and `accept-loss`, joined users had no rooms for good

**How it showed.** One bit had flipped in the streams' index. `joined_rooms` was empty, a message got 403, and the user's name could be registered.

**Found by.** A model that tested the clients and connectors.

**Cause.** The index was emptied only if the loss was still listed when a request first opened it. While it was listed, such requests were refused.

**Fix.** It is emptied at the start.

**Test.** The scenarios `damaged-index-takes-no-room-from-a-user` and `damaged-index-gives-no-name-away`.

**Cost.** None.
