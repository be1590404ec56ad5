# The full size in one process

Small runs had hidden three collapses, and rented machines are slow to learn from. So `roomstate-lab scale` runs the real state
machines of 4,000 servers against a model of the room and the network. [The guide](../docs/simulation.md#the-full-size) says which
part is which. It found a fourth collapse, and **further merges of lagging branches now wait for each other**.
That was not enough: **at full size the joins meet their target, but the run fails its limit on large merges.**

The figures are from the storm's schedule as it was just before the two most popular witnesses were put into nearly every list, so
a seed now gives other numbers. The model also lacks `FeedMerges`, by which a witness rations the merges that feeders ask about.

## The collapse

    roomstate-lab scale --residents 40 --newcomers 1500 --duration 60 --without merge-series

In this short storm a burst of 150 joins comes 12 s after the heal, while templates stay on the pre-heal parents. Each join is then
a lagging branch of its own, and one merge can cite 19. When those had waited `longest_deferral`, they were due on every resident at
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

## What grows with the federation

One run each, with seed 1, ten minutes, a quarter of the servers as residents, and the same 40,000 users an hour and 50,000 conflicts.

    roomstate-lab scale --residents 62 --newcomers 188        # then 250 and 750, and 1000 and 3000

| Servers | 250 | 1,000 | 4,000 | 4,000 without pre-heal parents |
|---|---|---|---|---|
| A verified join, p50 / p99 in ms | 239 / 987 | 237 / 702 | 220 / 623 | 217 / 705 |
| … p99 in the 30 s after the heal | 1,708 | 869 | 989 | 1,496 |
| Joins that count, and others | 149, 33 | 610, 115 | 2,560, 340 | 2,560, 340 |
| Templates asked for, and events signed, for each join | 11.5, 1.01 | 10.5, 1.00 | 11.0, 1.01 | 11.1, 1.02 |
| Joins too new for a witness | 0 | 3 | 23 | 85 |
| **Large merges** | 5 | 5 | **148** | 10 |
| The last resident that was never down has merged, in s | 14.4 | 15.3 | 17.5 | 16.3 |
| Requests that a resident serves, median and most | 2,269, 16,958 | 1,212, 49,842 | 1,174, 165,201 | 1,245, 155,078 |
| Messages that it sends, median, in thousands | 39 | 44 | 62 | 63 |
| Its connections, median and most | 103, 188 | 102, 512 | 105, 1,945 | 109, 2,285 |
| Its processor time in s, median and most | 11, 14 | 11, 21 | 43, 80 | 13, 47 |
| A newcomer's connections, median | 17 | 16 | 16 | 17 |
| The run's own processor time | 11 s | 54 s | 9 minutes | 8 minutes |

The median resident's connections do not grow, nor does anything that a newcomer does. Its messages grow with the room's events.
The most popular witness's requests and connections grow with the federation, and nearly all of those requests are questions.

As a check, `--residents 100` gives 199 / 592 ms for joins, and both sides merged after 12 s in the median and 17 s at most. An earlier storm of that size on
[real machines](../docs/performance.md) had 263 / 770 ms, and 11 and 14 s. The heal's pace was fitted to that run, and the joins' was not.

## What the mechanisms are worth

- **Deferred merges** decide everything. Without them 250 servers make 85 large merges in place of 5, and joins miss their target.
- **The pre-heal parents** matter only when a burst meets the first merge. In the short storm, over five seeds, 20, 4, 17, 8 and 9 joins
  were on parents that a witness of their own side lacked. Without the mechanism it was 161, 125, 140, 154 and 76, and the p99 after the heal rose from
  0.7–1.1 s to 1.3–1.9 s. That is within the target, so the test limits the count. We set its 4% between those two ranges.
  With 1,000 servers in ten minutes it is 3 against 5, and both pass. Our first small storms showed no difference either.
  The mechanism also has a cost: without it the short storm made only 4 to 6 large merges.

## What is open

- **148 large merges at full size.** The first eight are as in smaller runs. From 39 s after the heal they come at about three a second.
  We have not found the cause. One guess is that each hop of gossip resolves a merge before it relays it, so that among 1,000 residents
  merges spread more slowly than a quiet period lasts. Another is the 21 residents that come back from their outages at about that time.
  Without the pre-heal parents there are 10, and that run keeps within every limit. We have no full-size run without the new pause, so we do not
  know what it does there. On real machines, 1,000 residents have only ever met a tenth of the room and of the newcomers.
- **A room that falls silent while a merge is overdue.** Every feeder then merges in its feed's heads, each in its own order, and witnesses
  work out each set. When the users stopped 36 s after the heal, residents worked out up to 81 large merges for 10 merging events.
  The model's users now go on to the end, so the test does not cover this. It is not fixed.
- [present-state.md](present-state.md) counted 10 large merges in three small storms, where there had been 7. The model makes 3 to 11 in
  small storms that differ only in their seed, because any event within half a second of a merge is another. It has only the new
  code, so it cannot compare the two. Nor does it reach the rates at which `bench joining` has its lower ceiling.

## Mutants

We ran cargo-mutants 27.1.0 on four crates, each against its own tests only, in random order:

    cargo mutants -p roomstate-CRATE --test-tool nextest --shuffle -f FILE …

The machine was overloaded, and we stopped early. **Only `rules` has a useful sample.** A timeout may be the machine's, so none counts as caught.

| Crate | All mutants | Chosen | Ran | Caught | Missed | Timed out | Did not build |
|---|---|---|---|---|---|---|---|
| `rules` | 330 | all | 166 | 121 | 8 | 7 | 30 |
| `resolve`, without the test `long_heals` | 916 | 265 in `merge/`, `mainline`, `step` | 40 | 25 | 3 | 3 | 9 |
| `certificate`, without its test of limits | 714 | 169 in `trust`, `verify`, `statement`, `authorship`, `steps/{certificate,fraud}` | 26 | 16 | 1 | 2 | 7 |
| `protocol` | 2,153 | 689 in `parents`, the join's quorum and outcome, readiness, freshness, notarised keys | 39 | 26 | 5 | 5 | 3 |

Of the 17 that were missed, eight now have a test. The worst was in the power levels: no case had a moderator demote a user of a *higher*
level. The others were an invite's count of keys (two) and its signer, `Names::rewind`, a conviction's record, a rejected parent of a
merge that is held back, and a template on more than 20 propagated extremities. We applied five of them by hand, and saw the tests fail.

Four change only speed: the three in `resolve`, and the growth of the table of names. Two need 4 GiB of names, one moves the bound of
1,024 events by one, and two are accessors of notarised keys. Those nine stay.
