# Where a heal waits

**The problem.** In the standard storm, the last resident had merged after 9 to 12 s (target 6), and the slowest messages took 8 to 15 s (target 4).

**The decision.** Six causes outside the hashing were removed or shortened. Hashing a backlog with the help of other threads was built, lost, and was taken out.
**The gain is small, and every one of these targets is still missed.**

## One storm's timeline

Seed 6211 at `6514b346`, on an idle machine, from its debug logs and its events.

| From the heal to the last merge | Seconds |
|---|---|
| Until a pull begins | 0.7 |
| Round trips to find the backlog, and waiting for chunks | 1.0 |
| Hashing the state at the fork | 0.7 |
| Inserting 28,000 events | 3.4 |
| The room's other jobs. In a profile of another run, the largest was replaying the backlog's restrictions after each slice | 1.3 |
| At the worst three residents, one late chunk or a change of leader | 2.3 |
| The merge, first at its maker and then at everybody else | 1.5 to 2 |

| Cause | Change |
|---|---|
| Chunks are inserted in order, so a paused helper held up all of them for 3 s | A late chunk is asked of a second source too |
| A replica could take the transfer away while the backlog's first event waited for its turn | That event counts as a delivery |
| One side seems to have lacked the other's newest events for 5 s more. In the leader's log, those lie among the 28,000 that it has just pulled, where the log's tail misses them | A pull reads on from a distant cursor, and asks its leader again at once |
| One of the two first merges cited the other side's *oldest* forward extremity, and so lacked its last 35 s | It cites the newest too. Every resident begins that merge when its backlog ends |
| The slowest messages' members needed a witness across the heal, and a feeder rests such a witness for up to 4 s after each timeout | The rest counts from the question, and a signature ends it |
| Every message waited for a round, which joins had used up, and then for the most popular witnesses, up to 230 ms away | Joins get half of the rounds. The nearest witnesses are asked |

A slice also lasts 40 ms now, where it lasted 20.

## Figures

    roomstate-lab storm --prepared room --residents 16 --newcomers 160 --duration 90 --patience 15 --one-resident-in 1000 --seed 7301   # and 7302, 7303

The two commits took turns on an idle 32-core machine. At half the standard length, faults and bursts are twice as dense, so these do not compare with the standard storm.
The newer commit still has the overlay, which is described below. Nothing was wrong, lost or undelivered, and all agreed.

| | `3faad224` | `5ac59eeb` |
|---|---|---|
| A resident has merged, median | 8.0, 6.9, 8.1 s | 6.8, **7.5**, 6.9 s |
| … the last | 12.7, 9.7, 11.8 s | 11.5, **10.4**, 9.4 s |
| A message reaches 99%, p50 | 1.72, 1.12, 0.92 s | 1.01, 0.97, **0.95** s |
| … p50 outside the heal | 1.08, 0.96, 0.80 s | 0.78, 0.90, 0.74 s |
| … p99 | 13.4, 18.9, 11.5 s | 13.2, 14.1, **12.1** s |
| … p99 outside the heal | 12.0, 18.9, 10.2 s | **13.2**, 14.1, 9.9 s |
| The first message is acknowledged, p99 | 12.4, 15.7, 10.2 s | 12.4, 15.6, 10.2 s |
| A verified join, p99 | 2.6, 0.89, 1.17 s | **3.2**, 0.85, **1.24** s |
| A resident's peak memory, worst | 772, 776, 769 MiB | **843, 842, 840 MiB** |

**No change was measured by itself, and no storm has run since the overlay was taken out.** The pulls' own logs show a little of each. The other jobs took about 0.5 s, where they took 0.5 to 0.8.
Pulls that waited 1.5 s or more for chunks fell from 16 to 4. Those four still waited for up to 4.8 s, probably for a slow leader, with no helper on its side. They set the last merge.
The memory may be the overlay's, or that of the merge which every resident now makes.

## What lost

**An overlay for a backlog's tries** (`1cbc605c`). A pull announced 256 events. Other threads read their likely paths into one small vector, the room's thread made each version there,
and only the last few versions reached the forest. No event was ever without its seal, so the door did not change. The seals were equal.

| Inserting both backlogs, side by side at a load of 110 | The room's thread | All threads |
|---|---|---|
| Without | 4.94 s | 5.03 s |
| Runs of 64, 128, 256 and 512, with four threads | 3.82, 3.80, 3.61, 3.80 s | 5.87, 5.76, 5.37, 5.80 s |
| Runs of 256, with no other thread | 5.72 s | 5.72 s |

But in the storms above, a backlog's inserting took 2.4 to 4.0 s with it, and 2.0 to 2.8 s without. Our guess is that fifteen residents which pull at once leave no core idle,
and that each run waits for its slowest thread. A small machine has no idle core either. It may still pay for a lone newcomer that becomes a resident, which we did not measure.

**Huge pages** (`GLIBC_TUNABLES=glibc.malloc.hugetlb=1`) took 4.6 and 4.9 s of processor time in `bench backlog`, against 4.6 and 5.6. That is within the noise.

## Rooflines

These are estimates.

**A backlog.** An event changes about 70 branches, which is 7 µs of SHA-256. With its signature (13), parsing (4) and resolving (10), 28,000 take 1 s. They took 66 µs each at a resident that pulled alone, and
120 among fifteen. The difference is waiting for memory: each event reads about 60 cold cache lines in the tries alone.

**A heal.** Seven round trips of up to 230 ms, 1 s of inserting, two far states of 0.3 s and one hop make about 3.5 s. A member whose third witness is across the heal gets nothing sooner.

**A message.** Its 99% is nearly the slowest member: 0.2 s to the feeder, 0.13 to 0.23 s to the third witness and back, and up to 0.12 s to the member. So 0.5 s needs near feeders too, and members still choose theirs at random.

**Joins a second** were profiled and not changed. Of one overrun core, the room's thread has 29% and the signature checks 8%. Most of the rest is handshakes, QUIC and HTTP, so 1,000 a second needs a cheaper transport.
On eight cores that thread allows about 1,250. The welcome is 36% of it, and a third of that is signing and encoding, which could move to other threads.

## Two more storms

Both were standard storms at `c6ed40c2`, beside compilers, so their times are too long. The second had `perf` on four residents. No answer was wrong.

| Seconds | Seed 5121, load up to 85 | Seed 13001 |
|---|---|---|
| A verified join, p99 and worst | 21.1, 30.6 | 1.09, 1.19 |
| The first message with a quorum, p99 | 21.6 | 8.6 |
| A message reaches 99%, p99 | 19.3 | 14.8 |
| The last resident has merged | 17.1 | 14.2 |

**The joins of 21 and 31 s come back with their seed.** Both newcomers had a witness's template within 25 ms. Each one's honest contacts were paused or killed about 0.1 s after it had arrived, or were cut off.
A newcomer turns to other residents only if a contact that it still uses has answered. So one waited until its contact woke, and the other for the join's deadline of 30 s.

**Dropping that condition lost** (`73cef452`). In the state machine's tests such a join then took under 0.7 s. We had guessed that the witnesses' quorum was protection enough, and changed the set-up of the test that said otherwise.
But if `threshold` witnesses lie while the honest contact is down, the old rule gives 502, and the new one gave a false join. It was taken out, and the wait stays.

**The two slow first messages that we traced** needed a witness on the other side, and waited for its backlog.

**The room's thread** took 6.5 s of processor time in the 18 s around the heal, as the mean of four residents.

| | Seconds |
|---|---|
| Inserting the backlog | 2.96 |
| … its tries | 1.47 |
| Ending groups of jobs | 1.02 |
| … publishing the present, with 0.23 for replaying restrictions | 0.71 |
| Far states | 0.78 |
| Sending to Matrix servers | 0.26 |
| Witnesses' questions | 0.22 |

**The last resident to merge** spent 2.0 s in seven comparisons, just after the heal, and began its pull 2.5 s after the others. By reading, each lists one new resident with several fsyncs on the room's thread,
and that disk was probably a slow one. Listing all that are asking with one write is `f68604e7`. It is [measured below](#two-residents-that-lead-each-other).

## Large events in a pull

A chunk was 1,024 events of any size, with one deadline of 15 s, and was dropped whole when that passed. So 380 events of 64 KB needed 1.6 MB/s. A chunk now ends at 2 MiB, and is inserted before the rest is asked for.
Renewing the deadline at each answer would have let a leader hold a place for eight minutes, and kept up to 512 MiB in memory. By calculation, eight full chunks at once still need 1.1 MB/s. No slow link was measured.

## Two residents that lead each other

**The problem.** In `bench backlog` the second resident finished 1.5 to 2.4 s after the first, and we had blamed reconnecting. In a storm of 12 residents, two pulls waited 2.2 and 3.3 s for chunks,
and each had a leader that was pulling from it. A leader is charged for the events that we take from it, and a room's queue orders jobs by their senders' debts.
So its own requests stayed behind every slice of our pull.

**The decision.** They now get what live jobs leave of their 24 ms between two slices. The budget still refuses a sender that has used it up.
A helper that lacks a chunk's first event also took the asker for a reader of old history, who waits behind all other jobs or is refused. It now goes by the first event that it holds.

    roomstate-lab bench backlog --room room --stock room/stock --round-trips 200
    roomstate-lab storm --prepared room --residents 12 --newcomers 80 --duration 60 --patience 10 --one-resident-in 1000 --seed 7301

**All of this ran beside compilers, at loads of 60 to 190,** but for the older commit's storm, at about 20. The benchmarks ran side by side.

| | `de0c3db4` | `4634ca58` |
|---|---|---|
| Both backlogs | 7.2, 6.6, 8.8 s | 4.9, 5.0, 7.1 s |
| … the first of the two | 4.2, 3.6, 5.3 s | **4.3, 4.5, 5.4 s** |
| The storm: waiting for the chunks of an honest leader that pulls from us | 3.3 s | 0.5 s |
| … the last merge | 8.0 s | **8.4 s** |

That last resident's leader was a liar that still ran the older commit, and kept it waiting for 3.4 s. So **no storm has shown a shorter heal yet**.

**Listing all residents that are asking with one write** (`d15c5ae9`) is in. It was measured in three storms of a small room, at a resident whose fsyncs took 50 ms and which the whole other side knew.
Its slow comparisons held the room for 4.6, 5.1 and 4.2 s in all, against 6.1, 5.7 and 6.3. The slowest answer took 1.9, 1.7 and 2.1 s, against 2.3, 2.5 and 2.3.

| What lost | Why |
|---|---|
| Hashing the state at the fork while the list and the first chunk are under way (`0b1e1291`) | We expected 0.3 s. Both backlogs took 5.7, 5.3 and 10.0 s, beside the 4.9, 5.0 and 7.1 above. It deserves an idle machine |
| Leaving the dense merge's keyframes while a room warms up (`415f3d24`) | They take 70 to 80 ms of a heal. The first ancient merge took 457, 571 and 706 ms, against 384, 860 and 435 |
| Huge pages, once more | 3.75 and 3.33 s of processor time against 3.87 and 3.53, for 11 MiB more |
| Merging up to 20 forward extremities on the room's thread, to check restrictions (`4634ca58`) | See below |

**The memory.** In that storm a resident had about 590 MiB before the heal and 690 after it, of which 57 were the unstripped program. At one resident, the heap of the room's thread grew by 25 MiB,
and the mappings that we took for the tries and the arrays by about as much each. The peak was 40 MiB higher still, because a merge on another thread begins by copying the dense merge's columns.
That copy also held the room for 125 to 140 ms. Without it, the worst peak fell from 741 to 706 MiB. But a moderator with 19 ancient branches could then make the tenth slowest of 1,300 small jobs
take 30 to 42 ms, where it took 7 to 11. So the copy stays. Columns that two threads can share would cure both.

The profiles of the invite chain and of a start are as flat as before, and neither was changed.

## The backlog on an idle machine

    roomstate-lab bench backlog --scale 1 --room room --stock stock --round-trips 0,100

The commits took turns, and the host disturbed both third runs. Only the first row's ranges do not overlap.

| Seconds until both have all | `de0c3db4` | `280c89e2` |
|---|---|---|
| No delay | 4.06, 4.87, 4.47 | 3.56, 3.85, 3.89 |
| 100 ms | 4.62, 5.51, 5.54 | 3.12, **6.06**, 4.13 |
