# The storm as an instrument

**The problem.** Our main figure is the p99 of a verified join across up to 1,000 machines, during a partition. No gain can be
trusted unless the benchmark that measures it can.

**The decision.** [The storm](../docs/contributors/storm.md) has no coordinator. Each machine works out the whole schedule, drives
only its own servers and writes down what it saw, and everything is judged afterwards. None of the choices below was a contest
between two built versions: where an option was dropped, it was on the arithmetic given here.

**No machine tells another anything.** A coordinator would be cut off by the very partition that is being
tested, and would add its own round trips to each time. So the schedule is a pure function of the
arguments, each host drives only its own servers, and all judging happens afterwards. The price: hosts
start by the clock, and all run until the last deadline.

**Residents have to be in the room.** A server may read a room only if it has a user in it, and the generated
room knows nothing of the storm's host names. Listing everybody in `peers` would have exempted them from
the limits on strangers. Instead, one join for each resident is signed offline, in a chain that starts
before the partition, and one event on each side merges it. That also gives each side a single head,
which makes "descends from both sides" exact. Liars begin to lie at the first of those joins.

**Prepared once, finished on each machine.** Importing checks 2 million signatures, which is minutes on one
core. So the common history is imported once, and each host posts its side's backlog to a server that
runs alone. Both steps use the build that is being measured, so `--roomstate` survives a change of the
disk format.

**Timing events without asking for them.** Polling a thousand residents for each event would be a load of
its own. A room's count of resolved events is free to read, and `export?from=` (added for this) gives the
order afterwards.

**Who writes an event down.** At first, the resident on the machine that it came from. But a third of the
users have one home, whose records would be 2 MB where others' are 10 kB. Now two residents are chosen by
the event's ID.

## First runs

Commit 678a045 or the build just before it, seed 1, a room of 21,700 events, on a 32-core machine with a
load average of 50 to 120 from other work. Times are p50 / p99 in ms; of 30 joins, the p99 is the worst.
No run had a wrong answer, an unfinished join or a lost event.

| `roomstate-lab storm` | Joins | Verified | The floor | Whole state |
|---|---|---|---|---|
| `--calm` | 30 | 21 / 58 | 0 | 117 / 642 |
| no arguments | 29 | 484 / 2,224 | 300 / 920 | 922 / 2,434 |
| `--residents 100` | 275, and 15 with no honest contact | 677 / 21,320 | 330 / 920 | 1,579 / 22,094 |

The last p99 was a surprise. Three joins had exactly three honest witnesses on their side, and their only
reachable contact was one of those. The sender never counts, so they waited for the heal. Popularity makes
this likely, since the same few servers are in both lists. Drawing lists that avoid it would have made the
figure look better and the scenario easier than it is stated, so they stay in, with a row of their own.

**Ten hosts on loopback**, with a room of 65,000 events, `--duration 30 --patience 40 --until resident`,
and the dev profile. In the first run only 1 of 29 newcomers was a resident in time, and the storm
exited with 1. The same command again, with logs, had all 29 there in 13 s / 23 s. The machine's load
average was between 90 and 150 around the first, and newcomers were still working at its end (11 s of CPU
each, against 8 s for all of it in the second). Starvation is the likely cause, but the first run kept no
logs, so that is not shown. The second run's logs do show a pull standing still for 10 s before the heal,
which fits a newcomer that cannot get the far side's keys.
