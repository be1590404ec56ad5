# A parked event, and the events that a join quotes, keep redacted words

**How it showed.** A message that was parked for want of a key was redacted, and its words stayed in `server.db`. So did a further field of redacted join rules at a server that had joined under them, and that join's status still gave it.

**Cause.** A redaction is obeyed in the room's file, and these copies lie outside it. A join quotes the join rules and its user's own membership, besides events that are never stripped.

**Fix.** None yet. A redaction is judged against its target, and a parked target is unchecked and unknown to the room, so the words stay until the key comes. A join's record is copied to the replicas, and its certificate holds the same events, so all of those would have to be rewritten. Deleting the room removes both, and forgetting the join removes the second.

**Test.** `redaction-erases-a-parked-event` and `redaction-erases-what-a-join-quotes` in `tools/known-issues`, which are expected to fail.

**Cost.** None.
