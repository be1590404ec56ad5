# The full size in one process

**The problem.** Small runs had hidden three collapses that appear only in a large federation, and runs on rented machines are
slow to learn from.

**The decision.** `roomstate-lab scale` runs the real state machines of 4,000 servers against
[a model](../docs/contributors/simulation.md#the-full-size) of the room and the network. It found three more collapses, and each
changed how parents are chosen: further merges of lagging branches wait for each other, a server moves on to its own merge of
half a backlog, and it takes another server's merge in place of repeating it. With those changes, the model keeps within every limit.

The model lacks a witness's limit on feeds' merges, and the threads on which a real room works out large merges, so it charges each merge to the one core.

## The first collapse: a burst of lagging branches

These figures are from an earlier schedule and an earlier protocol, so a seed now gives others.

    roomstate-lab scale --residents 40 --newcomers 1500 --duration 60 --without merge-series

In this short storm a burst of 150 joins comes 12 s after the heal, while templates stay on the pre-heal parents. Each join is then
a lagging branch of its own, and one merge can cite 19. When those had waited for 15 s (`longest_deferral`), they were due on every resident at
once. Each new event, template and feed merged the same 19 before anybody saw another's merge. That filled the cores, so the merges
spread more slowly, and there were more of them.

Now a merge of lagging branches also waits one quiet period after the last, for two minutes at most. A restriction does not wait.

| Seed 1 | Before | After |
|---|---|---|
| Events that are large merges | 117 | 20 |
| Large merges that a resident works out, median | 208 | 20 |
| Joins that count | some never finish | p99 of 911 ms after the heal |

Seeds 2 to 5 make 7, 13, 21 and 6 large merges now. Before, in runs that ended 20 s sooner, seeds 2 and 3 made 8 and 30.

- **The price** is that the last of such a burst's joins, and their first messages, are merged about 60 s after the heal. Members' feeds bring them only then.
- **It has not been seen on real servers.** The model charges 217 ms for each new set of parents, and the real resolver may shift a
  similar merge for much less. The duplicate merges would still be made.
- We did not try giving each resident other branches to merge, which would make the duplicates useful.

### Do the pauses in a series still help?

The test for this compared two runs of one seed, and a later change turned it red. It had passed by luck. The model had also fallen behind the server, which in a large room
leaves merges to dummy events, and lets its own wait for other servers'. We gave the model both, and were ready to remove the pauses.

| Large merges, with and without the pauses | |
|---|---|
| 40 residents and 1,500 newcomers in 60 s, seeds 1 to 10, before the fixes of the third collapse | 70 and 83 in all, and more with the pauses in two seeds |
| 100 residents and 3,000 newcomers in 60 s, six seeds, at `9e7b927` | 12 to 16, and 30 to 48. Five of the six break a limit without them |
| `Parents` alone: 20 residents and 300 lagging branches, 20 seeds | 60 to 82, and 220 to 237 |

So the old test's storm was too small to show anything, and the pauses stay. The last row is the test now.

## The second collapse: one resident with a slow backlog

At full size there were still 148 large merges, and 124 after other changes, at about three a second from 37 s after the heal. With 1,000 servers there were five.
We had two guesses, and both blamed the number of servers: that merges spread more slowly among 1,000 residents than a quiet period lasts, or that
residents which come back from their outages all merge. A storm of 150 s with the same 1,000 residents made only 5 and 7, which spoke against the first.

Printing each merge's sender and parents settled it at once. **One server had made 69 of the first 75.** It is one with many users, and it came late to its backlog.

1. Its backlog took longer than `longest_deferral`, so the bans in the half that had come were due. Its next event rightly merged them.
2. The chosen parents never move to half a backlog, and that included our own merge of it. So those bans stayed unmerged, and due.
3. Every further event merged the newest ban so far. Each was a new large merge for all 1,000 residents, and also slowed the sender's own backlog.

So the protocol was at fault, and not the model. Now a server that has had to merge amid a backlog moves to the first far event that has all the ancestors
which it may no longer drop. Later bans then wait their own 15 s. The test `a_slow_backlog_full_of_bans_is_not_merged_anew_by_every_event` counts 41 merges in a minute before, and at most 3 after.
We considered moving to any such event, merged by us or not. But a server that is only behind would then settle on whichever branch came first. We did not build that.

| Large merges at full size | Seed 1 | Seed 2 | Seed 3 |
|---|---|---|---|
| Before | 124 | | |
| After | 6 | 7 | 5 |

After further changes to the choice of parents, seed 1 made 7, and still failed without the pre-heal parents.

Small runs had hidden it because their backlogs are never that slow. It needs no attacker, only a resident that stands still for a while at the heal,
which is also what [the storm with attackers](collapse-with-attackers.md) had. We have not shown that it happened there.

## The third collapse: residents whose backlog never ends

The larger of those storms broke limits with every mechanism on. In seven seeds of ten the joins' p99 was 2.2 to 5.1 s. In the seed that we traced, about 30 dummy events came within three seconds, 25 s after the heal.

A resident whose leader was itself amid a backlog did not count its own as ended, so residents kept each other in that condition. They held a merge of both sides, but did not move to it.
When no ban had come for 15 s, each made a merge of its own. Now a resident whose dummy event is due first moves to another server's merge. Storms on real
machines had meanwhile led to two more changes: a backlog ends once a transfer has reached the present, and users' events leave the other side to a dummy event.

| Large merges, and the joins' p99 in s | Seed 1 | Seed 3 | Seed 6 | Seed 7 |
|---|---|---|---|---|
| Before | 39, 4.0 | 42, 5.1 | 43, 2.9 | 46, 3.0 |
| Moving to another server's merge | 15, 0.9 | 25, 1.7 | 34, 1.4 | 19, 0.9 |
| … and the other side left to a dummy event | 16, 0.8 | 14, 0.8 | 18, 0.8 | 44, 4.6 |
| All three changes, at `9e7b927` | 12, 0.9 | 16, 0.8 | 15, 0.6 | 15, 0.8 |

These are seeds that had failed. **We did not run the other two changes without the first**, so it may add little now. The storm of 40 residents has become
dearer: ten seeds make 9 to 16 large merges, where they made 4 to 12. All ten keep within every limit, where one did not.

## What grows with the federation

One run each at `9e7b927`, with seed 1, ten minutes, a quarter of the servers as residents, and the same 40,000 users an hour and 50,000 conflicts.

    roomstate-lab scale --residents 62 --newcomers 188        # then 250 and 750, and 1000 and 3000

| Servers | 250 | 1,000 | 4,000 |
|---|---|---|---|
| A verified join, p50 / p99 in ms | 252 / 572 | 237 / 702 | 220 / 587 |
| … p99 in the 30 s after the heal | 608 | 909 | 984 |
| Joins that count, and others | 157, 25 | 606, 119 | 2,533, 367 |
| Templates asked for, and events signed, for each join | 11.3, 1.01 | 10.6, 1.00 | 11.0, 1.01 |
| Large merges | 5 | 6 | 10 |
| The last resident that was never down has merged, in s | 13.4 | 16.1 | 19.5 |
| Requests that a resident serves, median and most | 1,995, 18,802 | 1,145, 55,685 | 1,206, **122,238** |
| Messages that it sends, median, in thousands | 39 | 43 | 63 |
| Its connections, median and most | 102, 163 | 102, 454 | 108, **1,964** |
| Its processor time in s, median and most | 11, 14 | 11, 22 | 13, **39** |
| A newcomer's connections, median | 17 | 15 | 16 |

The median resident's connections do not grow, nor does anything that a newcomer does. The large merges double. Its messages grow with the room's events.
**The most popular witness's requests, connections and processor time grow with the federation**, and 96% of those requests are questions.
The time until all have merged grows slowly. The joins that do not count had no honest contact or too few witnesses in reach, and more than half of them never finish, since the model does not repeat a join.

As a check, `--residents 100` once gave 199 / 592 ms for joins, and both sides merged after 12 s in the median and 17 s at most. An earlier storm of that size on
[real machines](../docs/results/storm.md) had 263 / 770 ms, and 11 and 14 s. The heal's pace was fitted to that run, and the joins' was not.

## What the mechanisms are worth

**Deferred merges** decide everything. Without them an earlier model of the full size made 133 large merges, the worst resident worked out 1,212, and over 1% of the joins failed.
With dummy events, 40 residents and 200 newcomers make 437 to 635 large merges in place of 2 to 6, in each of eight seeds. That run also sets the waits for another server's merge and for a
feed's dummy event to zero. While those two remain there are 28 to 56, which breaks no limit.

**The pre-heal parents** act for 24 s of the ten minutes. The limit on joins that are too new for a witness was 4% of *all* joins, so the full size passed without
them. That was the test's fault. It now also limits their share of the joins in the 30 s after the heal. We set that 8% between the figures of seeds 1 and 2, and ran seed 3 afterwards.
The table is from the model without dummy events. At `9e7b927`, seed 1 has 15 such joins with the mechanism and 46 without, and a p99 of 984 and 1,747 ms.

| Of about 355 joins after the heal | Seed 1 | Seed 2 | Seed 3 |
|---|---|---|---|
| Too new for a witness, with and without | 17, 43 | 8, 42 | 4, 31 |
| Their p99 in ms, with and without | 1,026, 1,392 | 670, 968 | 1,106, 8,309 |
| Large merges, with and without | 6, 5 | 7, 8 | 5, 4 |

So the margin is small at full size, where the burst comes 12 s before the first merge. In the short storm the two meet. There, seeds 1 to 4 have 7 to 16 such joins of
about 780 with the mechanism and 112 to 233 without. It also has a cost there: 8 to 15 large merges in place of 4 to 6.

## What is open

- **A room that falls silent while a merge is overdue.** Every feeder then merges in its feed's heads, each in its own order, and witnesses
  work out each set. When the users stopped 36 s after the heal, residents worked out up to 81 large merges for 10 merging events.
  Feeds now wait longer before they merge lagging branches. The model's users go on to the end, so the test does not cover this.
- [present-state.md](present-state.md) counted 10 large merges in three small storms, where there had been 7. The model makes 3 to 11 in
  small storms that differ only in their seed, because any event within half a second of a merge is another. It has only the new
  code, so it cannot compare the two. Nor does it reach the rates at which `bench joining` has its lower ceiling.
