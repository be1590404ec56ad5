# A member without witnesses told its users that they had left

**How it showed.** After a restart without witnesses, `/sync` had the room under `leave`, and `/joined_rooms` lacked it.

**Found by.** A model that tested the operator's tools.

**Cause.** The index took a room that was neither held nor followed for gone.

**Fix.** A suspended membership is a room that cannot be marked, and so is `unavailable`.

**Test.** `tools/known-issues`: `member-without-witnesses-has-not-left`.

**Cost.** None.
