# A refilled replica was ready without the acknowledged events between two gaps

**How it showed.** Three replicas followed a Synapse across two gaps, and a user spoke after each. The machines were replaced in turn, each once the last was ready. The first message then got 404 on all three.

**Found by.** A model that tested the replicas.

**Cause.** A pull inserts only what gets a state, so it stopped at the first gap. The room then crossed only the last gap. In a room with assumptions the logs are not compared, so the replica counted as handed over once its forward extremities were here. Outliers were in no list at all.

**Fix.** If either replica has assumed events, the pull goes on to read the other's whole log with its outliers, and saves all that is not stored here (`sync/pull/stored.rs`). What gets no state is kept as skipped. One sum over the log and the waiting events shows when nothing is lacking, and a cursor keeps the reading short.

**What else was weighed.** Comparing the logs alone would turn the loss into [a hang](a-replica-never-became-ready-beside-an-assumption.md), since they differ for good.

**Test.** The scenario `refill-keeps-messages-between-gaps`.

**Cost.** Two optional fields between replicas. Replicas store more of such a room, and list its log once for each load if they differ. Unchecked outliers are left out, since nobody was told that they are saved.
