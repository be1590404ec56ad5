# A replica's export lacked acknowledged events in the first 30 seconds of a cut

**How it showed.** It got 200 without a message that the other two had acknowledged.

**Found by.** A model that combined faults.

**Cause.** An export asked only whether the replica had been alone for long enough to be out. The others acknowledge without it from the first moment.

**Fix.** Like a backup, an export first has enough replicas hand over, but only its own room. It gets 503 if that fails or takes 10 seconds. Merges that wait for their turn do not hold it up, or a stranger could.

**Test.** The scenario `export-of-a-replica-that-was-just-cut-off-is-whole`.

**Cost.** With three replicas an export takes some round trips more, and needs one other in reach or `?partial=true`.
