# A withdrawn state stayed in force through a copy of it

**How it showed.** The present got 409 although the gap was filled and the operator's assumption withdrawn.

**Found by.** A model that tested the fixes for rooms shared with Synapse.

**Cause.** [Undelivered events were given the same state](a-withdrawal-lost-an-undelivered-ban.md), as assumptions of their own.

**Fix.** Those are withdrawn and replaced together with the original.

**Test.** The scenario `withdrawn-state-is-gone` in `tools/known-issues`.

**Cost.** None.
