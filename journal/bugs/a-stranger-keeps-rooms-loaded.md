# A stranger can keep rooms loaded until no other opens

**How it shows.** A server had 256 descriptors and 60 public rooms. One that speaks only Matrix joined them, and said nothing. Thirty seconds later 48 rooms were still loaded, and a new room got 429, in ten runs of ten.

**Found by.** The documents listed it, among five kinds of work without a bound.

**Cause.** Only a room with nothing to do is unloaded. A Matrix server in it, a waiting event or a resident that lags is something to do, and any member can be or supply each of them.

**Why it is open.** No fix was built. The unit in `dist` has descriptors for 12,288 rooms, and `limits.rooms` is 10,000, so it takes a lower limit on open files, or more rooms. The refusal names that limit.

- Refusing new servers' joins once three quarters of the places are taken would turn honest ones away sooner. One that has joined already could still leave an event waiting.
- Unloading any room at need is the real fix. The queues for Matrix servers and the search for ancestors would then have to run without their room, or owed events would stand still.

**Test.** The scenario `stranger-in-many-rooms-keeps-no-other-room-closed` is expected to fail.

## The other four

| Work | Now |
|---|---|
| The check of a history | A join's is [bounded in memory](a-contact-filled-a-joining-server-s-memory.md), and [holds no thread](slow-histories-stopped-every-room.md). `verify` reads whatever file its user gives it |
| A certificate of 256 MiB takes gigabytes to decode | Unchanged for `verify`. A join reads 2 MiB, and another server's fraud proof may decode to 256 MiB |
| A reader can take much of the uplink | Unchanged. Only the time that its answers take is limited |
| A room in which each member has invited the next loads in quadratic time | Unchanged: 22 to 25 seconds for 216,000 events |
