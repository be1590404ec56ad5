# An owed decline leaves a join that a restore has forgotten

**How it shows.** A server without replicas is put back to when an invite stood, which its user had accepted since. The user declines it while the room's servers are down, and gets 200. The room keeps that user as joined.

**Found by.** [The promise check](../../tools/promise-check/README.md), with seed 73202.

**Cause.** The answer rests on [an owed decline](a-confirmed-decline-was-never-made.md). By reading, that signs only a leave which cites the invite, so that it cannot end a later join. Here the template cites the forgotten join.

**Fix.** None has been tried. The decline could also end a join that was signed before it.

**Test.** The scenario `owed-decline-ends-a-join-that-a-restore-has-forgotten`, which is expected to fail.
