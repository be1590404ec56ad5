# Amid an upgrade, a replica's old machine was no known loss

**How it showed.** An upgraded server that had ever had a loss was put back with its notes, beside a replica of f13052e7. No loss was listed.

**Found by.** A model that tested the operator's tools.

**Cause.** That version drops the count of refills from a generation. The missing count was read as 0, so every generation passed for one from before the last refill.

**Fix.** A generation without a count is excused by no refill.

**Test.** The scenario `old-machine-is-noticed-beside-a-replica-of-the-earlier-version`.

**Cost.** Until it is upgraded, such a replica can name a loss that is long over, as it always could.
