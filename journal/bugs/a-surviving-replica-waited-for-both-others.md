# After two of three replicas were down, the third refused reads until both were back

**How it showed.** It had run throughout and had every event, and gave 503 to `/sync`, to backups and to most reads, although one of the others was up again.

**Found by.** A model that tested the latest fixes.

**Cause.** A server that has been alone [may be out](a-replica-that-was-out-answered-from-its-old-state.md), and needs a hand-over from one other. It took that only from a replica that had heard all of its own, which a restarted one cannot while the last is down.

**Fix.** A restarted replica says that it can stand in if there is evidence for its disk: it has notes outside its folder, neither those nor the asker's generation has shown a loss, and it has not fenced the asker off. That is asked again after the hand-over, since loading a room can bring a loss to light.

**What else was weighed.** Refused connections would show that the others were down and not cut off, but a machine without power refuses nothing. A replica that has fenced the asker off could stand in as well. But then the two others are known to have gone on, so the last one is awaited as before.

**Test.** The scenario `survivor-syncs-once-one-replica-is-back`. `survivor-does-not-catch-up-with-an-old-folder` guards the other side.

**Cost.** An optional field between replicas. One case is no longer caught: a server is cut off, the second dies, and the third's whole machine is put back with its notes, to a time between their last contact and the fence. The first then gives an old present until the second returns. It acknowledges nothing meanwhile.
