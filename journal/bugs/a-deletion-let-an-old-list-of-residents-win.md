# After a deletion and a new join, a banned server ended a restored server's wait

**How it showed.** The server was ready, had the banned user as joined, and denied its own ban. The note had version 3 of the known residents, and the backup version 7.

**Found by.** A model that followed up the leads of other testers.

**Cause.** A deletion let the list's version begin at 0 again.

**Fix.** A stored list's version is at least the number of commits of `server.db`. The note outside the folder also outlasts a deletion, until the room is wanted again.

**Test.** The scenario `banned-server-ends-no-loss-after-a-deletion`.

**Cost.** The names of a deleted room's residents stay in `age_notes`.
