# After two of three replicas were down, the third refused reads until both were back

**How it showed.** It had run throughout and had every event, and gave 503 to `/sync`, to backups and to most reads, although one of the others was up again.

**Found by.** A model that tested the latest fixes.

**Cause.** A server that has been alone [may be out](a-replica-that-was-out-answered-from-its-old-state.md). It took a hand-over only from a replica that had heard all of its own, which a restarted one cannot while the last is down.

**Fix.** A replica that has caught up writes the count of each commit to a note in its machine's memory, whose name is in `server.db`. The next start removes that note. If the folder has all that it lists, the restart is as good as a pause: the replica hands over, and copies with it count.

**What failed.** At first a replica stood in if its notes on disk showed no loss. A model that tested that cut the first off, let the others acknowledge a ban, killed one, and put the other's whole disk back with its notes. The first denied the ban, and gave a backup without it.

**What remains, and why.** After a reboot the note is gone, and the survivor waits for both. Take two runs. In one, B and C lose power. In the other, A is cut off at that moment, B and C acknowledge a ban, C dies, and B's disk is put back to that moment. A has seen the same in both, although it never stopped, and B's disk is the same. Two of three must be able to acknowledge without the third, so no other protocol avoids the second run. Only something of B's that is on no disk tells them apart.

**What else was weighed.** Refused connections would show that the others were down. But a firewall refuses too, and a machine without power does not. A file's inode and change time give a copy away, but not a snapshot of the volume.
A farewell from both at a clean stop would cover planned reboots, but not the power cut that takes two machines at once.

**Test.** The scenarios `survivor-syncs-once-one-replica-is-back` and `survivor-serves-in-full-once-one-replica-is-back`, the table in `store/tests/rebooting.rs`, and the model's `nor_is_it_if_a_restart_on_an_intact_disk_counts_as_a_pause`.
`survivor-does-not-catch-up-with-an-old-folder` and `survivor-does-not-catch-up-with-an-old-disk` guard the other side. `survivor-serves-once-one-rebooted-replica-is-back` is expected to fail.

**Cost.** With three replicas or more, an unsynced write of 64 bytes for each commit, and one more commit at each start. One optional field between replicas. A new container has a new `/dev/shm`, and so counts as a reboot.
A folder that has served on another machine or under an earlier version, and is then put back to before that, passes for intact.
