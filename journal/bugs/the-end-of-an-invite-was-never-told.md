# A server was never told that its invite had been taken back

**How it showed.** That happened if the client hung up during the kick, if we restarted, or if that server was down for 72 seconds. And a Synapse in the room got the kick before the 30 messages that preceded it.

**Found by.** A model that tested overload, and a model that tested rooms shared with Synapse.

**Cause.** The notice was begun in the request's own future, had four tries in memory, and bypassed a follower's queue.

**Fix.** A membership without a transaction runs to its end, as does the creation of a room. The notice is stored before the answer, and offered for a week. A follower gets it in its turn, and an invite or a handshake first waits for that follower's queue.

**Test.** The scenarios `invite-is-taken-back-although-the-client-hangs-up`, `synapse-learns-that-its-invite-has-ended` and `ended-invite-keeps-its-place-in-the-queue`.

**Cost.** A table in `server.db`. After the first try the notice lacks its reason, since no redaction could reach a stored one.
