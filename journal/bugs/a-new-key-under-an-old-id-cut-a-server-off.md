# A new key under an old ID cut a server off

**How it showed.** A Synapse got a new key under its old key's ID. In a room with notaries its requests were accepted, and each of its events got "bad signature".

**Found by.** A model that tested rooms shared with Synapse.

**Cause.** A further key under a known ID was sought only for fetched events.

**Fix.** An event that holds under the server's own keys is parked, and its key is sought from the room's notaries. Their word still decides.

**Test.** The scenario `new-key-under-an-old-id-is-taken` in `tools/known-issues`.

**Cost.** A bad signature in a room with notaries is checked twice.
