# After a restart, a client's own message came without its transaction ID

**How it showed.** A client whose answer was lost could not match the message with its pending copy.

**Found by.** A model that tried public bug reports and real clients.

**Cause.** The IDs were only in memory.

**Fix.** The newest 65,536 are in `server.db`. They share the next commit, so a send waits for no further fsync.

**Test.** `tools/known-issues`: `own-message-is-known-after-a-restart`.

**Cost.** A row for each send. Replicas do not have them.
