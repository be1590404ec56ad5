# Checks that tell the truth

**The problem.** Five checks said something other than what had happened.

| Check | What it said | What had happened |
|---|---|---|
| The storm, seed 8101 | 308 events lost, 23 answers wrong | Nothing was lost or wrong. The room had split, and four residents held those events |
| `faults` | 43 to 57% of the calls answered, up from under 10% | The outages were the same. A 503 came 250 ms later, so clients asked less |
| `faults`, on joins | passed | A verified join was on no resident, and the newcomer's own list of holders excused it |
| `tools/known-issues/run` | passed | A scenario had never got to its question |
| The promise check | failed, in every run that it ever made | Mostly, one resident said that it lacked a vanished server's key, and named the cure |

And no test in CI could show what set the storm's worst times: residents that hold each other's events back after a costly merge.

**The decision.** Each check now separates the cases that it had mixed up. None was loosened, but for the one repair that the promise check's operator may make.

## The storm

Each event had two scribes among the residents, chosen by its ID, to keep the records of 1,000 hosts small. In a split both were often on the side without it.
On one machine every export now counts. Across machines that would be about 7 GB, by estimate, so eight scribes and the sender write each event, and the report
notices if a resident ends on an event that nobody wrote. A split is reported with its groups.

`--prepare` made a room without notaries unless it was given hosts, because a storm on one machine takes a loopback address from its process ID. A prepared room
now fixes that address. Notaries get the first ports, so that one room suits any number of residents.

The baseline has the servers of `3609784e` and the checker of `45ebc790`. It ran once, on 32 shared cores at a load of 34 to 67, with the servers' folders in memory:

    roomstate-lab storm --prepare room --room-scale 1 --seed 9301
    roomstate-lab storm --prepared room --residents 16 --newcomers 160 --duration 180 --patience 40 --one-resident-in 1000 --seed 9301

| | |
|---|---|
| Wrong, lost, disagreeing | 0, 0, 0 |
| Verified join, p99 | 1.02 s |
| First message with a quorum in reach, p99 | 6.1 s, with none left out |
| A message reaches 99%, p50 and p99 | 2.4 and 33.6 s |
| … p99 outside the heal | 33.5 s |
| The last live resident has merged both sides | 35.6 s |
| All agreed, after the last arrival or fault | 38 s |

## Time available

A share of calls depends on how often clients ask, and so on how fast a server refuses. In the new measure each call stands for its server until the next one begins, and an
answer counts only from one second before it came. We kept the floor on calls beside it, since a floor on time alone would pass runs that fail today.
Seed 1 of `faults` has 44 to 61% of the time, by kind of call, and the 48 simulated seeds of CI have a mean of 57 to 83%. On the old servers, 400 fresh seeds passed both floors and the check below, two of them after a further act. So a tenth is a floor against runs that show nothing, and no target.

The excuse for a join that no resident has is gone. It was added for one seed, and rested on the word of the server under test.

## A stuck server, and its cure

We considered passing any server that says `caught_up: false` and names a key. That would also pass one whose cure does not work. So the operator runs the named command, 30 seconds
after the faults, and the room must converge in the same two minutes as before. The judge allows that only in the room without notaries, for the key of a server that has vanished, and after an honest answer.
Seed 7101 at `3609784e` was the first run with all faults to pass. Seed 7103 at `49593ad7`, and 7104 and 7105 at `48ff4bdc`, passed too, and there were no other such runs.
The last also held each `caught_up: true` to its evidence. No run has needed the other repair, the acceptance of a loss that only vanished servers could make good.

## Large merges in the simulation

`simulate --merges` has an attacker's merges of the whole room, restarts, and members that must see each acknowledged join within 30 seconds.
**Its first version passed all 15 seeds on the old rules** (`edadbe75`). Its residents had no replicas, and its newcomers joined before their witnesses had, and so became residents and not members.
With both put right, at once, it fails 10 of 12 seeds on those rules (`6466dc35`). Once nothing was held back any more (`49593ad7`), the same 12 passed, and 60 fresh ones.

A merge's cost is charged from outside: a task reads how many conflicts the room has met, and the machine then skips its turns. A hook in the resolver would let the server's own budgets
see the cost too, but would put a global into a pure crate. We did not build that.

## CI in lanes

CI took 35 minutes as one sequence. It now has three groups: all that compiles or downloads, then the tests beside the checks on real processes, and then the scenarios alone. Each lane of the second
has a network namespace, since tests that restart a server on its port would otherwise race with other lanes' connections. The scenarios stay alone because a failed set-up now fails the run.

Synapse's judge first ran at the lowest priority, to give way to the other lanes. At a load of 100 it then took 16 minutes, so it has eight workers instead.

## The floor among many rooms

At `2c7452a4`, `simulate --many-rooms --seed 2` failed, since only 94 of 1,226 presents were answered. After each of 13 starts, the audit had asked for all 85 rooms within 0.4 s, nine times of a server that was cut off.
A correct server refuses those 1,105 calls. Of the others, 94 of 121 were answered.

We first blamed four changes to idle rooms, and the seed did pass without them. That was luck: an earlier build without them fails too.

The floor in calls now counts an audit's first ten rooms, which is all that any other mode has. Its seeds, faults and questions, the floor in time and the check of unexcused refusals are unchanged.
A reviewer refused a first version that counted two, since that loosened plain `faults`. A seed may now need less prolonging. Neither version can see a slow catching up in rooms that are seldom read.
