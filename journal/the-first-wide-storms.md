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
