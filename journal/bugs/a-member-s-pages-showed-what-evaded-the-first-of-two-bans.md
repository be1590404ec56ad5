# A member's pages showed a message that evaded the first of two bans

**How it showed.** A banned user wrote on during a cut, until its own side banned it too. Residents hid that message.

**Found by.** A model that tested the client API.

**Cause.** A witness's answer counted the kicks that a user's entry has passed over, but not the bans. And a member did not ask at all if the page had the ban in force.

**Fix.** A witness counts both, as its own pages do, and the member always asks. The first half alone changed nothing.

**Test.** The scenario `member-s-pages-hide-what-has-evaded-the-first-of-two-bans`.

**Cost.** Until enough witnesses are upgraded, they differ about such a message, and its page gets 503.
