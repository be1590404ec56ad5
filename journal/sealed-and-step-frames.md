# Sealed frames alone, or step frames too

**The problem.** A [member server](../docs/protocol/members.md) gets new events in *sealed frames*, which its witnesses must sign.
While they do not, its feeder could send *step frames*, which the member checks by running the rules itself. That costs traffic,
and buys independence from the witnesses.

**The decision.** We built both, and removed step frames. With a small budget, the work of 128 steps and 256 KiB for each update,
they made no difference on this benchmark's traffic. With a budget that fits a busy room they were worse than none. `af81690` is
the last commit that has them.

## What was compared

    roomstate-lab bench members --room ROOM [--set limits.step_frames=false]

Real servers run on one core each, of a machine of 32 cores under a load of 90 to 150. So bytes are exact, and times are
rough. Traffic is 21 events a second in bursts of 63. Half are joins and half messages, from senders whose view is up to
2 s old. *Slow* witnesses answer 1.5 s late. Witnesses are *down* for the 20 s that the traffic lasts, so a delay of 13
s means that nothing came until they were back. Each figure is one run.

| Variant | Commit | Room | Witnesses | Bytes an event | A member's time an event | Delay, p50 / p99 |
|---|---|---|---|---|---|---|
| Sealed alone | `e80b536`, switched off | full | up | 835 | 0.53 ms | 0.66 / 1.1 s |
| | | | slow | 863 | 0.64 ms | 2.1 / 2.8 s |
| | | | down | 571 | 0.50 ms | 13.6 / 24.7 s |
| Small steps | `e80b536` | full | up | 824 | 0.57 ms | 0.54 / 1.0 s |
| | | | slow | 876 | 0.61 ms | 2.0 / 2.6 s |
| | | | down | 571 | 0.50 ms | 13.1 / 24.0 s |
| Small steps | `e80b536` | 2% | up | 658 | 0.12 ms | 0.60 / 1.6 s |
| | | | slow | 675 | 0.14 ms | 2.0 / 2.6 s |
| | | | down | 452 | 0.08 ms | 12.6 / 23.3 s |
| Large steps: 2,048 and 1 MiB | `0e970b9`, a debug build | 2% | up | 666 | 0.15 ms | 0.58 / 1.1 s |
| | | | slow | **30,317** | **3.7 ms** | **8.0 / 11.1 s** |
| | | | down | **28,835** | **6.8 ms** | 12.7 / 17.9 s |
| | | full | slow | **47,100** | **7.0 ms** | **6.3 / 10.0 s** |
| | | | down | 570 | 0.48 ms | 9.8 / 20.6 s |
| Sealed alone, 2 events a second | `1b9b3a6`, switched off | 2% | slow | 1,696 | 1.4 ms | 1.9 / 2.4 s |
| Small steps, 2 events a second | `083cf0f`, a debug build | 2% | slow | 1,652 | 1.9 ms | 1.9 / 2.5 s |
| | | | down | 750 | 1.6 ms | 13.3 / 22.6 s |

The times in the full room have a flaw that has nothing to do with frames: see below. Large steps also made an update of
1,060 KiB, and took the member to 53 MiB. We did not find out why they were so late. A member pauses in proportion to
the bytes and the work that a feed costs it, which is the likely cause. `1b9b3a6` went back to the small budget, and
`083cf0f` removed the switch.

We had expected small steps to work at 2 events a second. They delivered nothing there either, **and we do not know
why**. One update that is over the budget is enough, since each later one starts from the same heads and is larger
still.

## Why steps went, and what that costs

We first kept small steps, since they cost no measurable bytes or time, and did arrive in the small rooms of the tests.
But they let a member hold heads that only its feeder had, and that had more than its share of the bugs:

- A black-box check lost 17 of 11,794 acknowledged events, which cited such heads and went with the feeder's disk.
- In five of 10,080 simulated seeds a newcomer named heads that were on no resident in the end.
- A member could give up a ban that it had got by steps, and its answers changed their basis from one moment to the next.

Each was patched with a further state: two sets of heads, two stages in the outbox, and a check for events whose parents had vanished.
All of those went with the steps. A member's heads are now always on `threshold` witnesses' disks.

**The cost falls on quiet rooms without forks.** There a member that was short of witnesses went on receiving, and could
send for as long as the outage lasted. Now it receives nothing until they are back, and is read-only after 30 seconds,
as it always was in a busy room. Rooms of under 20,000 entries make residents by default, and those need no witnesses.

We had expected about 4,600 bytes an event from stateless steps, as in a room without forks. Here most events merge
several branches, and each merge opens both tries. Epochs, in which a member keeps what it has opened, came to about
2,000 bytes in a prototype. They were not built, and are what it would take for a busy room to go on without witnesses.

## What measuring and simulating found

- **Older signatures took steps back.** A member that had got a ban by steps still took the sealed heads from before it,
  since those were as fresh as any that it had. Seed 11 of `simulate --members` lost a ban in that way, at `0d7b886`.
  Now heads that do not descend must have been confirmed after the member last moved. That rule alone would let a feeder
  hold a member on its branch by moving it all the time, so a refusal stops such moves for 5 seconds.
- **After a full-size heal, no gap was ever filled.** Until some event merges the sides, the feed's heads are 50,000
  conflicts apart. Residents refused every page under such heads as too costly, although they had resolved them already.
  Only the full room shows it, and only this benchmark guards it.
- **One large row slowed every write.** A member took 0.57 ms an event in the full room, and 0.12 ms in a small one. We
  suspected the fsync for each frame, and then a copy of the keys for each update. It was neither. The 4,000 pinned keys
  were one row of `server.db`, next to the end of the timeline, and SQLite copies a whole row whenever a search passes
  it. The small room with the full room's keys took 0.57 ms too. They are now stored in pieces, and the full room takes
  0.18 ms. A heal took the member 14 s of processor time before that, in a debug build, and 0.90 s after, which still
  misses the target of 0.5 s.
