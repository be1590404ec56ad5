# A second reset of an entry passed for the end of the first

**How it showed.** The join rule went back from invite to knock, and then to public. The only repair set `knock`.

**Found by.** A model that tested the offline commands.

**Cause.** Any other entry than the winner counted as a later change.

**Fix.** A loss stays in effect while the entry is the winner, older than it, or gone. Of one entry's losses only the newest has a repair.

**Test.** The scenario `second-reset-does-not-end-the-first`.

**Cost.** None.
