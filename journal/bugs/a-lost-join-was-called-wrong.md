# After a long partition, a true join's users were told with 403 that it was wrong

**How it showed.** A member that was left for over four minutes with servers that lacked its join refused messages for good, until the heal.

**Found by.** The documents listed it.

**Cause.** `lost` and `refuted` ended a membership in the same way, although the first rests on a mere lack.

**Fix.** [A lost membership](a-member-forgot-a-ban-beside-a-lagging-resident.md) answers 503. The join's status still says `lost`, and a new join replaces it.

**Test.** The scenario `partition-does-not-make-a-true-join-lost` in `tools/known-issues`.

**Cost.** None.
