# On a new machine, one stale resident ended a restored server's wait, although it knew a newer one

**How it showed.** The server was ready and denied its own ban. The resident that had the ban had joined after the backup, and was down.

**Found by.** A model that tested the operator's tools.

**Cause.** With the notes gone, only the backup's residents were awaited.

**Fix.** The loss says whether the notes went too. Each known resident is then asked for its own list, and those on it that have had a user in the room are awaited as well.

**Test.** The scenario `new-machine-awaits-a-resident-that-is-newer-than-its-backup`.

**Cost.** Such a restore also waits for a vanished resident that only another knows.
