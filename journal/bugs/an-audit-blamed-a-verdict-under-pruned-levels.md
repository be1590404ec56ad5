# `audit` blamed a sound database for a verdict under power levels that had been pruned since

**How it showed.** In room version 10, Synapse took an invite that its power levels allowed. Those were later redacted and
pruned. `audit` reported a wrong verdict and wrong stored states, and exited with 1.

**Found by.** Somebody who made or tested the fixes after `9ed6d44`. Who it was is not recorded.

**Cause.** It judged the invite by the redacted copy, which lacks the level for invites. The same goes for an invite that
Synapse had rejected, for the next change of the levels, and for an invite by a third party whose keys are pruned.

**Fix.** The stripped content is gone, so nobody can tell from the database who is right. If a verdict differs for an event
whose checks read such a copy, or a merge differs in an entry that could, then that event and all after it are in doubt.
They are counted as `incomplete`, with exit code 3, and nothing is reported of them. Other differences are reported as before.

**Test.** `crates/cli/tests/real_rooms/databases.rs`: `a_verdict_that_rests_on_pruned_levels_is_not_called_wrong`.

**Cost.** True faults and resets after such an event are not listed. `--json` has the new field `after_pruning`.
