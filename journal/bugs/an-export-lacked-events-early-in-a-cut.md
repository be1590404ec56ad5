# A replica's export lacked acknowledged events in the first 30 seconds of a cut

**How it showed.** It got 200 without a message that the other two had acknowledged. Two of four replicas that were cut off together did so for good.

**Found by.** A model that combined faults.

**Cause.** An export asked only whether the replica had been alone for long enough to be out. The others acknowledge without it from the first moment.

**Fix.** Like a backup, an export first has enough replicas hand over, but only its own room. It gets 503 if that fails or takes 10 seconds. Merges that wait for their turn do not hold it up, or a stranger could.

**What else was weighed.** Two of four could refuse everything, as one that is alone does. But nobody is out then, and both pairs would stop acknowledging. They answer as any two sides of a partition do.

**Test.** The scenarios `export-of-a-replica-that-was-just-cut-off-is-whole` and `half-of-four-replicas-gives-no-export`.

**Cost.** With three replicas an export takes some round trips more, and needs one other in reach or `?partial=true`.
