# After two of three replicas were down, the third refuses reads until both are back

**How it showed.** It has run throughout and has every event, and gives 503 to `/sync`, to backups and to most reads, although one of the others is up again.

**Found by.** A model that tested the latest fixes.

**Cause.** A server that has been alone [may be out](a-replica-that-was-out-answered-from-its-old-state.md). It takes a hand-over only from a replica that has heard all of its own, which a restarted one cannot while the last is down.

**Fix.** Two were made and undone, since each let an old disk vouch.

1. The restarted replica stood in if its notes on disk showed no loss. A model that tested it cut the first off, let the others acknowledge a ban, killed one, and put the other's whole disk back with its notes. The first denied the ban, and gave a backup without it.
2. A replica wrote the count of each commit to a note in `/dev/shm`, which goes back with no disk, and stood in if its next start found all those commits (9f43739e, 8bb8439d). The survivor then synced, gave backups and acknowledged again, and a disk that was put back was noticed. But the note shows only that this machine has seen no later run. A model that tested it moved the replica to another machine, had a ban acknowledged there, and started it on its former machine again. The first denied the ban. Removing the note at a clean stop would leave that for a move after a crash. Nor did it help after a reboot.

**Why no fix is possible.** Take two runs. In one, B and C lose power. In the other, A is cut off at that moment, B goes on elsewhere and acknowledges a ban with C, both die, and B comes back on its disk of that moment. A has seen the same in both, although it never stopped, and so has all that is on B's machine. Two of three must be able to acknowledge without the third, so no other protocol avoids the second run. In it only C has the ban, and only one disk is lost, which `copies = 1` must cover.

**What else was weighed.** Refused connections would show that the others were down. But a firewall refuses too, and a machine without power does not. A file's inode and change time give a copy away, but not a snapshot of the volume.
A farewell from both at a clean stop would be evidence, but only for an outage that the operator has planned.

**Test.** The scenario `survivor-syncs-once-one-replica-is-back` is expected to fail. `survivor-does-not-catch-up-with-an-old-folder`, `survivor-does-not-catch-up-with-an-old-disk` and `replica-s-former-machine-passes-for-no-intact-disk` guard the other side.

**Cost.** None. The wait ends with the last replica, or with `accept-loss`.

## An attempt to refute that

A model that had written none of this read the proof, and found no way around it. The two majorities share only B, so C's ban is known to nobody else once B's disk is old. The room's other residents need not have it, since one copy is enough to acknowledge.
A farewell is weaker than it looks: its sender may have started again while A was cut off. It is evidence only if that server then waits for A, and so gives up going on without it.
