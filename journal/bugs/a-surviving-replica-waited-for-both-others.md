# After two of three replicas were down, the third refuses reads until both are back

**How it showed.** It has run throughout and has every event, and gives 503 to `/sync`, to backups and to most reads, although one of the others is up again.

**Found by.** A model that tested the latest fixes.

**Cause.** A server that has been alone [may be out](a-replica-that-was-out-answered-from-its-old-state.md). It takes a hand-over only from a replica that has heard all of its own, which a restarted one cannot while the last is down.

**Fix.** One was made and undone. The restarted replica stood in if its notes and the asker's generation showed no loss, and it had not fenced the asker off. A model that tested it then cut the first off, let the others acknowledge a ban, killed one, and put the other's whole disk back with its notes. The first denied the ban, and gave a backup without it. Both disks in reach hold the same in the two histories, so no evidence on them can tell those apart.

**What else was weighed.** Refused connections throughout the silence would show that the others were down and not cut off. But a firewall or a proxy refuses too, and a machine without power does not.

**Test.** The scenario `survivor-syncs-once-one-replica-is-back` is expected to fail. `survivor-does-not-catch-up-with-an-old-folder` and `survivor-does-not-catch-up-with-an-old-disk` guard the other side.

**Cost.** None. The wait ends with the last replica, or with `accept-loss`.
