# A failed fsync of a new room's file went unnoticed, and its events no longer survived a power cut

**How it showed.** The server went on. After a power cut the last acknowledged message was gone.

**Found by.** A model that tested the replicas.

**Cause.** `PRAGMA journal_mode = WAL` commits only after its row, and a batch drops that error. The file stayed on a rollback journal, whose removal is never synced. Each commit then took the missing log for a lack of descriptors.

**Fix.** The pragma runs to its end, and its answer is checked. Only a real lack of descriptors is excused. We sync the folder ourselves at each opening, since SQLite overlooks a failure of that.

**Test.** The scenario `failed-sync-of-a-new-room-loses-nothing`.

**Cost.** One more fsync each time that a room is loaded.
