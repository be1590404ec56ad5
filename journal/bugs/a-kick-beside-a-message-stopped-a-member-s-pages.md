# A member's last user could never scroll back, if its kick had crossed a message

**How it showed.** `/messages` got 503 for good after 3 of 12 plain leaves and kicks in a busy room.

**Found by.** A model that tried to break the fixes of the client API.

**Cause.** After the server's own removal its whole timeline counted as readable. Pages so began at events beside that removal,
which residents refuse.

**Fix.** That extent ends at the removal's ancestors too.

**Test.** `tools/known-issues`: `kicked-user-of-a-member-can-scroll-back`.

**Cost.** Such reads ask the witnesses.
