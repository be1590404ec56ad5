# Pages of a room whose residents hung held up the user's sync for all rooms

**How it showed.** With 16 such pages open, a sync did not bring the news of a healthy room in 12 seconds.

**Found by.** A model that tested the latest fixes.

**Cause.** A page [took one of its user's four turns](filtered-pages-stopped-a-room.md), which syncs need too, and kept it while it waited for other servers.

**Fix.** A user's pages have four turns of their own in each room.

**Test.** The scenario `waiting-pages-hold-up-no-sync`.

**Cost.** A user of many rooms can have more pages read at once.
