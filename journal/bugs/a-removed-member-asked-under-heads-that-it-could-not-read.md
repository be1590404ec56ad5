# A member's client stayed in a room for good, if its ban had crossed its new join

**How it showed.** `/sync` kept the room as joined, and reads got 503.

**Found by.** A model that tested the core.

**Cause.** The removed member fetched an old event under its feed's last heads, from which the ban did not descend.

**Fix.** It asks under the last events that it may read.

**Test.** The scenario `member-s-client-learns-of-a-ban-that-crossed-its-join` in `tools/known-issues`.

**Cost.** None.
