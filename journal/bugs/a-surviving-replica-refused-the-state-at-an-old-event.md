# A surviving replica refused even the state at an old event

**How it showed.** Two of three replicas were down, and one came back. The third gave 503 to every read.

**Found by.** A model that tested the latest fixes.

**Cause.** The gate for a replica that may be out also closed a question whose answer cannot be old.

**Fix.** `/state/{event_id}` gives its answer. A denial is still replaced by 503.

**What else was weighed.** A hand-over from the replica that has restarted would open all reads. But its disk may be old, and only the absent replica can tell. The survivor could then deny acknowledged events, and give a backup without them.

**Test.** The scenario `survivor-answers-once-one-replica-is-back`.

**Cost.** None. The other reads [still wait](a-surviving-replica-waited-for-both-others.md).
