# The first wide storms

**The question.** Does a witness's load still grow with the federation, and what do checked moves cost?

    roomstate-lab storm --wide --residents 64 --set threads=2 --seed 28001

The two commits took turns on an idle machine of 32 cores, as release builds with 16 codegen units. `72e8138d` has the old feed, and `7adb8e9d` the first shared rounds. There are three members for each resident.
No answer was wrong, and nothing was lost, undelivered or unacknowledged. Each cell has the calm after the heal, and then the 40 s after the top witness's death.

| | Seed 28001, old | New | Seed 28003, old | New |
|---|---|---|---|---|
| Questions a second at the busiest witness | 90, 70 | 60, 20 | 104, 71 | 17, 9 |
| Questions that all servers ask | 283, 226 | **366**, 63 | 288, 232 | 41, 22 |
| That witness's cores | 0.2, 0.2 | **1.0**, 0.4 | 0.2, 0.1 | 0.2, 0.2 |
| Delivery to 99%, p50 in seconds | 1.15, 1.26 | **13.9**, 0.72 | 1.07, 1.27 | 0.73, 0.74 |
| … p99 | 1.69, 2.11 | **26.4, 3.11** | 1.42, 1.88 | **2.52, 2.92** |
| Cores of all servers | 11.1, 8.0 | **17.9, 13.4** | 10.7, 6.8 | **13.4, 9.8** |

**When rounds were shared, they did what they are for,** with a sixth of the questions or less. They cost more processor time in all.

**One run of the two collapsed after the heal.** Feeders asked by themselves, and kept the witnesses busy with answers that came too late to count. The model had not shown that: its pace of 50 questions a second for all feeders together is hardly a brake among 64.
[Leads and feeders](leads-and-feeders.md) and [shared rounds](shared-rounds.md) have what was changed for it.

**128 residents overload this machine with either feed** (seed 28002). The median delivery took 64 s with the old, and 84 s with the new.

**Notaries are asked far more than witnesses.** In the calm, the busiest answered 360 to 400 queries for keys a second among 256 servers, and 1,570 to 1,710 among 512, with both feeds. There were four for each
transaction, and about 11,700 transactions among 64 residents and 192 members, which make 12,288 pairs. So every resident seems to greet every newcomer, which then asks four notaries for that resident's key.

By reading, the cause is in `matrix/src/greetings.rs`. A room that was imported with dead servers never has met them all, and it then greets every joined server that it has not heard itself, although the resident that brought the join has said what that runs.
It is not mended. That word must spare only the greeting, and must not go into `Roster::mistaken`, or a hostile resident could keep a Synapse from ever becoming a follower.

## With the brakes

These are of `7830481d`, on another host, and the first run waited much for its cores. Neither collapsed in the calm, and both passed their checks.

| Calm, and after the death | Seed 28001 | Seed 28003 | Target |
|---|---|---|---|
| Questions a second at the busiest witness | 22, 19 | 16, 12 | 15 |
| Delivery to 99%, p50 in seconds | 0.74, 0.67 | 0.71, 0.87 | |
| … p99 | 3.3, 2.8 | 2.3, 3.9 | 1.5, 4 |

The newcomers' first messages, which are sent around the heal, took 11.3 and 4.4 s in the median.

## The full room

    roomstate-lab storm --prepared room --data data --residents 16 --newcomers 160 --duration 90 --patience 15 --one-resident-in 1000 --seed SEED

This is the standard storm at half its length, so its faults are twice as dense. With 16 residents no rounds are shared. The commits took turns, as release builds with 16 codegen units. Times are in seconds, with a quorum in reach.

| Seed | Commit | Join, p50 / p99 | First message, p99 | Delivery, p50 / p99 | Last merge | Waited for the host's cores |
|---|---|---|---|---|---|---|
| 28011 | `e31a6fc2` | 0.76 / 2.23 | 3.2 | 5.8 / 53 | 16.0 | 817 |
| | `7830481d` | 0.72 / 1.47 | 2.1 | **12.7 / 124** | 7.5 | 376 |
| 28012 | `e31a6fc2` | 0.46 / 1.09 | 1.8 | 1.1 / 9.2 | 9.6 | 57 |
| | `7830481d` | **0.58 / 1.31** | 1.9 | **12.7 / 61** | 8.6 | 5 |
| 28013 | `e31a6fc2` | 0.51 / 1.64 | 2.2 | 1.0 / 15 | 7.1 | 1 |
| | `7830481d` | **0.86 / 5.85** | **7.8** | **50 / 109** | **16.5** | 1,232 |

**Checked moves have made this storm much worse.** Only seed 28012 had a quiet host for both, and there the new code also took 1.8 times the processor time. The cause has not been traced.
A guess is that the heal's 28,000 events make each question, and each member's pages, far more costly for witnesses than the small room's do.

No answer was wrong, and nothing was lost or undelivered. Both runs of 28011, and the new one of 28013, were ended after 330 s, when they had printed their report. Those two new runs each reported one trouble, whose text was not kept.
The waits of those two include a wide storm that followed.
