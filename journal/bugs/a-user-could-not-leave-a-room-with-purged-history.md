# A user could not leave a room whose history never came

**How it showed.** A client joined a Synapse's room whose history was purged, and got 200. Every leave then got 503, while Synapse had that user joined.

**Found by.** A model that tested the clients and connectors.

**Cause.** The leave waited for the room, as every request about it does.

**Fix.** While the join is unverified, the leave goes through its contacts, and the join is given up. If they are out of reach, the leave is [owed like a decline](a-confirmed-decline-was-never-made.md).

**Test.** The scenarios `client-can-leave-a-room-whose-history-is-purged` and `leave-of-a-purged-room-outlasts-an-outage`.

**Cost.** A leave during a slow fetch discards what has been fetched.
