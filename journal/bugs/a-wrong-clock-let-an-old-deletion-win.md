# After a wrong clock, an old deletion removed a room that had been imported or restored since

**How it showed.** A room was deleted while the clock was an hour ahead, and imported on the next machine. The first start deleted it. So did a returning replica after a restore with a clock that was two minutes behind.

**Found by.** Two models, which tested the replicas and followed up their leads.

**Cause.** On an empty or old disk a row's version is the clock alone, so the later decision could have the lower version.

**Fix.** [A deletion ends only the marks that it has seen](a-returning-replica-deleted-a-restored-room.md).

**Test.** The scenarios `fast-clock-deletes-no-imported-room` and `slow-clock-deletes-no-restored-room`.

**Cost.** None beyond that of the marks.
