# Joins at the same time took all places for rooms, the operator's too

**How it showed.** With 20 places, 30 joins got 200, and the operator's new room got 429.

**Found by.** A model that tested the client API.

**Cause.** Only held rooms were counted.

**Fix.** A join or a creation reserves its place first, and a join that has passed counts until its room is held. One user may have 320 under way.

**Test.** The scenarios `joins-at-once-leave-the-operator-s-places` and `join-past-the-user-s-limit-is-refused-by-name`.

**Cost.** None known.
