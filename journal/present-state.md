# A present that no fork can take over

**The problem.** A server decided who may read and join from the state of the parents that it would give a new event.
Those were the heaviest branch, cut down to 20. So a banned server that had 1,100 backdated messages delivered was on
the heaviest branch again, and 200 sibling messages pushed a ban out of the 20.

**The decision.** The parents are stored, and move only forward. The bans, kicks, ACLs, join rules and
power levels that they lack, called *restrictions*, are replayed over their state, and everything needs permission from both states.
[The guide](../docs/protocol/present-state.md) has the rules.

Three ways of choosing parents became one pure module, which also runs on a model of a room.

## What we chose, and against what

- **The parents never drop a restriction**, however recent. The first plan let them drop anything from the last 30 seconds, and
  left a dropped ban to the replay. That would have kept the banned server out, but for some seconds every template would have been
  on its fork. The price is that a ban during a heal keeps its server from moving to another's merge, so it makes a large merge of
  its own. We did not measure a heal with many bans in those seconds.
- **Soft failure no longer chooses parents.** With it went the walk that rescued good events from under a soft-failed one, and the
  state resolution in every choice. A choice now reads only the graph, unless slots are short and a restriction is unmerged.
- **One clock for lagging branches, not two.** The second began again whenever the branches became fewer, so it bounded nothing. The
  bound is now the arrival time of the oldest unmerged event, which the choice knows anyway.
- **No cache of who may read.** In a busy room one state serves for 250 ms, but only while nothing arrives except joins and
  messages. A gossip link is cut at the write, since gossipsub goes on writing to a link that is being closed.
- **What a removed server may read is worked out, not stored**: the event that replaced its last join. So a resident that joined
  later gives the same answer. Only a removal by a merge has no such event, and is stored.

## What it costs

All of this ran on a shared machine at loads of 25 to 95, in release builds without LTO. "Before" is `9bfac5e`, and "after" is
`4cac30c`, which adds only this change. The check of gossip links came later, and is not in these figures.

**The storm.** The two builds ran side by side on each seed. A large merge is an event whose parents do not all descend from the
same sides of the partition. We counted those in the storm's records.

    roomstate-lab storm --seed N --room-scale 0.1 --residents 16 --newcomers 200 --until verified --users-per-hour 20000 --patience 20

| Seeds 1, 2, 3 | Before | After |
|---|---|---|
| Verified join, p50 in ms | 426, 471, 397 | 436, 533, 401 |
| p99 | 908, 1,325, 1,548 | 950, 1,119, 872 |
| Large merges | 3, 2, 2 | 3, 4, 3 |
| A resident's processor time, p50 in s | 2.9, 2.9, 2.9 | 2.9, 3.0, 3.0 |
| The last resident has both sides, in s | 5.7, 7.7, 5.8 | 4.6, 8.8, 5.9 |

Both builds make two rounds of large merges, one for the heal and one for what lagged. The extra ones are second merges within
two seconds of a round's first. Three runs cannot say whether there are really more of those, and 16 residents say little about 1,000.

**The replay** is cheap. In a generated partition with 50,000 conflicts, in a test build, as the median of 21:

| Events of the backlog | Of the five kinds | The replay |
|---|---|---|
| 2,772 | 77 | 47 µs |
| 13,864 | 368 | 226 µs |
| 27,729 | 720 | 558 µs |

The merge itself took 135 ms. We had planned to make the replay incremental, and did not need to.

**Joins on one core**, with `roomstate-lab bench joining --scale 0.01 --visitors kept`. Each figure is one run.

| | µs a join at 1,000 a second | Most served in a second | µs a join at 500 a second, after the overrun |
|---|---|---|---|
| Before | 581, 555, 462 | 1,145, 1,853, 2,363 | 705, 630, 755 |
| After | 500, 498, 738, 472 | 1,248, 1,500, 1,356, 1,500 | 835, 715, 835, 605 |
| Without dealing out | 665, 540 | 1,250, 1,476 | 1,130, 1,140 |
| A choice serves for 40 ms, not 8 | 778, 558, 528 | 1,148, 1,695, 1,500 | 885, 745, 815 |
| For 100 ms | 665 | 1,358 | 860 |

- Dealing out, which gives each template other forward extremities to merge, stays: without it, joins are still dear after an overrun.
- A choice used to serve for longer when it had taken longer. That is gone, since longer fixed times gained nothing that we could see.
- **Up to 1,250 joins a second the cost is the same, but the ceiling is lower**: about 1,500, where the old code twice passed 1,800.
  A profile is flat, with about 4% in the choice. Our guess is that the 16 chosen parents stay until a join on them comes back, so more
  templates have to be dealt, and each of those is a merge of its own. We have not tested that.

## What the tests found

The regression tests are in `crates/cli/tests/serve/banning.rs`. On the build before, the forks, the siblings, the two admins
and the backlog each fail at the broken rule. They also found two faults in the new code.

- **A removed server could read on after a restart.** The stored parents were from just before the merge that removed it. So the
  restart found the removal again, between later parents, and let it read up to those. The parents are now stored with every removal.
- **Templates lost a far ban again.** Handing out one template that merged began a new quiet period, though its join might never
  come. That is right for late messages, where one merge is enough. With a restriction waiting, every template now merges.
