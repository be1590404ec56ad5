# A refilled member denied a joined user once its loss was accepted

**How it showed.** With its witnesses out of reach, a send got 403 and `/joined_rooms` was empty.

**Found by.** A model that checked records of all clients against the promises.

**Cause.** After `accept-loss`, a user of whom a restored membership had no sign counted as absent, although the join was not lost.

**Fix.** While a membership is restored, requests about its room get 503, and so does `/joined_rooms`, which cannot name a room in doubt. `/sync` and the other rooms go on.

**Test.** The scenario `refilled-member-denies-no-user-after-accept-loss`.

**Cost.** Every user's `/joined_rooms` waits until those witnesses answer, or the operator forgets that join.
