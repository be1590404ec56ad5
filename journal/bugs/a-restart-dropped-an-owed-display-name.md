# A restart during a join dropped the user's display name in that room

**How it showed.** A server crashed while it fetched six rooms that a client had joined. Afterwards up to four of them lacked the name for good.

**Found by.** A model that tested the connectors.

**Cause.** The client API's tasks began before the stored joins were taken up. Until then such a room got a plain 404, after which nothing was owed.

**Fix.** `serving::start` loads the client API after the joins, which covers its other tasks too.

**Test.** The scenario `name-reaches-rooms-whose-joins-were-restarted`.

**Cost.** None.
