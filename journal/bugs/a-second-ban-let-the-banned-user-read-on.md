# A banned user read what was said after its ban, once a second ban arrived

**How it showed.** Moderators on two servers banned one user during a cut. After the heal it read all five messages that had
followed the first ban.

**Found by.** A model that tested the client API.

**Cause.** The later ban won, and a resident ended the user's stay at that ban's position in the log.

**Fix.** `View::within` gives a former member only its removal and the ancestors of that, on residents as on members. A removal
from within a gap has no known ancestors. There the user reads what had arrived before it and follows no other removal.

**Test.** `tools/known-issues`: `banned-user-reads-nothing-after-a-second-ban-arrives`.

**Cost.** A former member no longer reads messages that are concurrent with its removal.
