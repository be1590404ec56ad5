# Long jobs after a restart, and while serving newcomers

**The problem.** In a storm on slow machines of two cores, a popular resident was killed in the heal. It took 7 to 21 s to load, and while it caught up
it resolved a merge with an ancient parent in the room's thread, for 38 to 54 s. It had not caught up a minute after the storm's end.
In the same storm, chunks of state for newcomers took 100 to 245 ms of each second of the room's thread, where joins wait for them.

**The decision.** A restart starts from the largest state at a head. A room that is catching up merges on the threads that other rooms use, and its pull waits.
The room only reads the events of a chunk, in short jobs, and another thread packs them.
**That frees the room, but an ancient merge takes about as long as it did**, and a resident still has to do it before it has caught up.
The results (`results/performance.md` at `2b2e0e85`) have the figures from a quiet machine. Those here are single runs in the full room, on a
machine with four times as much work as cores, so they are processor times.

## A restart started from the wrong state

A restart made the tries of the newest head's state, and unfolded those. But anybody can put the newest head on an ancient parent. We put three joins on
the room's thousandth event, restarted, and then added one honest join.

| Processor time | Before | After |
|---|---|---|
| The first tries | 0.09 s | 0.19 s |
| The honest join, which is one job | **2.9 s** | under 0.01 s |
| Unfolding, in 1,024 jobs | 0.1 s | 2.6 s |

The honest join's state was too new to count as old, so no saved top was sought for it, and its tries were made from the attacker's. Three things changed:

- The first tries are those of the head with the most entries. Each event's record has that number, so no state has to be read to find it.
- Every state from before the restart counts as old, so a top is sought for it.
- A short branch has no tops of its own, so they are also sought where it began.

We thought of starting from the parents that the room had stored. A room stores none while it catches up, so after a second crash they could be ancient too.

**A wrong lead.** The storm's log also had one job of unfolding that took 20 s, and we began from there. The storm had paused that server just then.
So the fault that we mended is real, but we have not shown that it was the one behind that storm's slow loads.

## Merging while catching up

A room that is catching up refuses joins, so its merges had been left in its thread. But it still answers about old events, and other servers compare with it.

| Option | Verdict |
|---|---|
| Postpone the merge and go on, as a room that has caught up does | The pull would end while events of the leader's are unresolved, and the end of a pull is what counts as having caught up. Not built |
| Count as caught up without an ancient merge that nothing builds on | A server with an old disk might then answer without a ban that it had acknowledged. Not built |
| Have each pull work out the merge on a thread of its own | Several replicas lead pulls at once, and each merge takes 200 MiB. Not built |
| **Ask for the merge like anybody else, and have the pull wait** | Chosen. The rule for having caught up is untouched. The pull keeps its lease, and the merge has a full share of the core |

**What an ancient merge costs.** Merging the healed room with its thousandth event took 6.8 s in a release build. About half of that is waiting for memory in two hash tables,
of two million events and 600,000 keys. It raised the peak by 231 MiB. Freeing its lists sooner and narrowing one of them brought that to 195.

## Chunks of state, and of a pull

A chunk of state has about 600 events that lie all over the log, and the room keeps only an eighth of the packed state.

| Option | Verdict |
|---|---|
| A second connection to the room's file | The file is locked exclusively, which is what keeps a second process out |
| Share the one connection behind a lock | The room would wait for a reader of low priority that has lost its core |
| Keep the whole packed state | 98 MB more, and memory already misses its target |
| **Copy the records in jobs of 128 events, and pack them on another thread** | Chosen |

So the reads stay in the room, and a join waits for a fifth of one chunk's reads where it waited for all of them and for the packing.
A redaction can now come between the reading and the keeping of a chunk, and the erased content would then have been served again and again. So a chunk is kept only if
nothing was erased since it was begun. The sender pays a fixed time for each entry that is packed, because the real time of a polite thread is mostly waiting.

The log has each event's body in the form that a pull sends. So a pull's events are now copied with one scan and never unpacked. They also no longer push
the events that every join reads out of the room's list of recent ones.

## Why the targets for one core stay missed

- **Joins from new servers.** The profile is as flat as [it was](one-core.md#a-second-pass-over-new-servers): the kernel 21%, the allocator 11%, QUIC 8%, signatures 7%, and
  TLS with its ciphers 9%. Beside the profile of `2906204` no part stands out. 1,000 a second would need half of everything gone.
  In an overrun, 7% went into finding the nearest state that is ready to read, since joins then cite states that have been forgotten. That search now copies less.
- **Link-time optimisation is not the difference to `2906204`.** On a quiet machine, at 500 joins a second and in six runs each, a new server's join took 1.82 to 2.15 ms
  without it and 1.79 to 2.02 with it. On kept connections it was 0.98 to 1.13 and 0.95 to 1.26 ms.
- **Single events** spend half of their processor time in the kernel, and each commit has [a second fsync](known-losses.md) since `2906204`. We keep it, because it is what notices a lost commit.
- **Memory** is 338 MiB before any trie is made, so no tuning reaches 350. [The columns would have to leave memory](checkpoints.md).
- **An old state** is roughly a quarter reading a saved state and a quarter planting two tops. **A restart** is building the columns. Neither has one large part.
