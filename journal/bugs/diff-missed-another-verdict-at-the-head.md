# `diff` missed another verdict at the newest event

**How it showed.** Synapse had accepted an invite that we had rejected, and `diff` said `same`.

**Found by.** A model that tested the offline commands.

**Cause.** It compared only the states before events.

**Fix.** A forward extremity of theirs that is rejected here is a split.

**Test.** The scenario `diff-sees-another-verdict-at-the-head`.

**Cost.** None.
