# A restore pinned every key that had only been fetched

**How it showed.** A server with a new key under its old ID then got 401 for good.

**Found by.** A model that tested the operator's tools.

**Cause.** A backup's keys shut out all others under their IDs, as the operator's do.

**Fix.** Only the keys that are in the `keys` file now do that.

**Test.** The scenario `restore-pins-no-fetched-key`.

**Cost.** An import's keys no longer shut others out. Put them into the `keys` file for that.
