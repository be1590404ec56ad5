# With replicas an import still hid a lost disk, and so did a running twin

**How it showed.** An old export was imported into both emptied folders of a pair. Or one of two servers behind a load balancer got an empty folder at a new path. Acknowledged events then got 404.

**Found by.** A model that tested the fixes to losses and deletions.

**Cause.** [An import's loss](an-import-hid-the-loss-of-a-whole-disk.md) was recorded as made good, which only a server without replicas doubted. And [one running twin](an-empty-folder-beside-the-old-one-passed-for-a-first-start.md) was an excuse, whatever other folders there had been.

**Fix.** With replicas that loss is outstanding like any other. A twin is an excuse only if a server runs on every folder that the notes know of.

**Test.** The scenarios `imports-on-both-replicas-hide-no-loss`, `import-and-a-new-replica-hide-no-loss` and `empty-folder-beside-a-running-twin-is-a-loss`.

**Cost.** A new twin of a server that has once moved takes `accept-loss`.
