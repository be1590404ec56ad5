# With three replicas, a second lost disk was not counted if its loss was accepted or it was taken off the list

**How it showed.** The first refilled from a stale third, and served clients without `accept-loss`. A stranger registered a lost name.

**Found by.** A model that tested the fixes to losses and deletions.

**Cause.** An emptied replica passed for one that had merely come later. One that was off the list gave no receipt at all.

**Fix.** A replica's own loss outranks its being new. Each server also counts, with each replica's generation, the others that it has dropped since that one last had all its records.

**Test.** The scenarios `emptied-replica-counts-as-lost-after-accept-loss` and `removed-replica-counts-as-lost`.

**Cost.** As for [the first fix](replicas-restored-in-turn-revived-tokens.md).
