# Two servers with empty disks vouched for each other, and denied what they had acknowledged

**How it showed.** Of three replicas with `copies = 2`, two lost their disks while the third was out of reach. After 10 seconds both were ready, and gave 404 for an acknowledged event.

**Found by.** The outside checks of `9ed6d44`.

**Cause.** A start needed only a majority of the replicas, and one that had forgotten everything counted towards it.

**Fix.** Every start hears every replica, under runs that do not change meanwhile, and all must have the same list. No timer excuses one. [The rule](../catching-up.md) says why nothing less will do.

**Test.** `catching_up::two_empty_disks_do_not_vouch_for_each_other`, `only_the_operator_gives_up_a_silent_replica_and_only_for_one_run` and `replicas_with_unequal_lists_neither_serve_nor_acknowledge`.

**Cost.** While one replica is down, none that restarts serves, until `roomstate accept-loss`. A start compares each replica's whole log if the two differ. `limits.rebuild_wait_s` is gone, and so is listing a replica one way.
