# A failed fsync at the end of a backup set an intact room aside as damaged

**How it showed.** On a full disk, a backup ended with "stored data is damaged: no such table: blobs". The room then waited for `accept-loss`.

**Found by.** A model that tested the operator's tools.

**Cause.** After a backup the file is opened anew, and an empty database stands in meanwhile. If the opening failed, the next read found no table there, and that second error counted as damage.

**Fix.** A database that has failed reports its first failure for every later one.

**Test.** The scenario `failure-at-the-end-of-a-backup-damages-nothing`.

**Cost.** Real damage behind another failure is found only after the restart.
