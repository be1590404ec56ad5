# `audit` missed the reset of an entry from before the join

**How it showed.** The room went from invite-only back to public, and the audit exited with 0.

**Found by.** A model that tested the offline commands.

**Cause.** The lost entry was an outlier. Only memberships and power levels cite what they replace, so the two join rules passed for concurrent changes.

**Fix.** Where a lost entry's lineage ends at such an outlier, and a less deep entry has won and still stands, the audit says `cannot_tell`. So do the inspector and `resets`.

**Test.** The scenario `audit-sees-the-reset-of-an-entry-from-before-the-join`.

**Cost.** A truly concurrent change there is listed too, since the database cannot tell.
