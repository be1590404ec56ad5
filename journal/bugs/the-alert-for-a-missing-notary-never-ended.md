# The alert `NoNotaryInReach` did not end when the notary was back

**How it showed.** 90 seconds later the metric and the status still said so.

**Found by.** A model that tested the operator's tools.

**Cause.** Only the next search for a key changed the flag.

**Fix.** One task asks each such notary again, with growing pauses of up to a minute, and clears the flag in all its rooms.

**Test.** The scenario `notary-alert-ends-when-the-notary-is-back`.

**Cost.** A request a minute to each notary that stays away.
