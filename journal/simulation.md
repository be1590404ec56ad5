# A simulation that a seed replays

**The problem.** `roomstate-lab faults` makes about one run a minute, and a seed does not fix its timing. A bug that needs
three things to happen within 100 ms is seldom met, and never twice. The server was not written for simulation: it read
`Instant` in twenty files, drew from `rand::rng()`, kept `HashMap`s, and used threads, SQLite and sockets.

**The decision.** `roomstate-lab simulate` runs the real servers on one thread. It replaces three small parts of the
server, and a preloaded library replaces the clock and randomness. The first 600 seeds, which took a minute, found five
bugs, and two of them lost acknowledged events. [The guide](../docs/contributors/simulation.md) says how to run it. An
*act* below is one round of faults.

## Where to cut

Only the last of these was built. The others were given up on reading, so they have no figures.

| Option | Why not |
|---|---|
| Protocol logic without I/O, driven by a test | A rewrite of the server, and what it left out would be the glue, where all six bugs turned out to be |
| Our own `Instant`, random numbers and maps everywhere, on Tokio's paused clock | A rule for every future line, and not enough: `select!` and `watch` draw from Tokio's own generator, which can be seeded only under `--cfg tokio_unstable` |
| `turmoil` | The same gap, and it wants its own socket types in the listener and the client |
| Real threads that pass a baton | A kill could fall inside a commit. But a parked thread may hold the lock that the next one needs |
| **Replace `clock_gettime` and `getrandom` from below** | It needs Linux and a C compiler, as `faults` does already |

I had meant to build the second, and changed my mind at `watch.rs`, which picks one of eight wait lists at random.

A runtime for each server makes a kill a `drop`, and a pause a skipped turn, with no seam at `tokio::spawn`. A runtime is
idle when its `on_thread_park` hook fires, so Tokio's test features are not needed. A process for each seed keeps
statics, leaked `Arc`s and spinning loops from reaching the next one.

The disk is real SQLite on real files. A failing `pwrite` leaves part of its bytes, which stands in for a kill inside a
commit. Dropping a connection checkpoints its journal, so a kill copies the files first, and the next start recovers
from a hot journal as it would in life.

**The first replay failed**, at line 236 of 3,400. `hashbrown` seeds its hasher from addresses and not from the system,
and `Waiting::ids` went through such a table, so a list of waiting events left in another order. The set of redacted
events had the same flaw. Both are ordered now. With `--twice`, 700 of 700 seeds then gave the same trace.

**Cost.** I aimed for 0.3 CPU-seconds a seed, and it is 0.5 to 0.75 in a dev build, by how busy the machine is. In
`perf`, 32% is Ed25519, 14% `malloc`, 9% Tokio and 1% the simulation's own code. Skipping signatures would have needed a
switch in the real server, so it stays.

## The bugs

The seeds are those of working copies, the first five near `1309473`. In other builds they play out differently.

1. **An acknowledged event whose ancestor was on one disk** (seeds 101, 341). A server makes X, and X's copy fails, so X
   is refused but stays. It builds E on X, and a peer takes E's copy as a waiting event. E is acknowledged, the disk is
   lost, and E waits for ever. In 341 a verified join went, most likely in the same way, and its newcomer was shut out
   for good. The checker knew this case for *posted* events, whose client must post X again. Nobody will for a parent
   that the server chose. Now the copy's holder must have the parents, and pulls them if need be (`08f7d4f`).

   That first fix was too wide. In a heal it made each acknowledgement wait until a second server had done the same
   large merge, and in a storm on 100 machines that had saturated its rooms, these copies failed and were retried. But a
   parent that came by gossip, is a peer's head or was acknowledged is safe already. The server remembered the
   last few thousand of those, and only other parents are asked for (`c7542e7`).
2. **A copy on a server that would never give it back** (186). A mirror has no member in the room. Its peers were slow,
   so the copy went to a newcomer, which resolved it. After the mirror's disk was lost, the newcomer answered every
   resident with "your server is not in this room". Such a copy now counts only if its holder lets the sender read.
3. **A newcomer's heads moved back** (160, 172, 230, 594). Before stage 3 it gives a resident's current state, and the
   next resident may be behind the last. It now stores the heads that it has given. Staying with one resident would have
   needed no disk, but fails exactly when that resident does.
4. **A disk that was full for a moment ended a join** (17 seeds), until somebody restarted the server. An error with a
   retry hint is now retried.
5. **A restart in stage 3 made the whole server unready** (116, 588), for as long as the stage took, and for ever if the
   user had been put out meanwhile. The room came back as `behind` and not as `joining`.
6. **Two servers that had been put out of a room waited for each other for ever** after a restart (32, 230, 275 of
   700). Each refused the other with "catching up", since the other's join might be among what it lacked, and each took
   that for silence. The refusal now says so, and counts as a no after ten seconds.

Each of the first five has a test in `cli/tests/serve/simulated.rs`, seen to fail with its fix switched off. The sixth is
in the unit test of `caught_up`.

Why had `faults` not found them? Its campaign had 1,360 faults, and one minute of this on five cores has 8,855. My guess
is that gossip, which is off here, also closes most of these windows within milliseconds.

### After those

Seeds 20,001 to 23,000 passed at `a8f6ae9`. Later runs found three more, each about once in ten thousand seeds.

7. **One stale peer excused a silent majority** (57, at `96a48a0`). A server came back with a disk two seconds old. One
   connection to each of two residents broke, a third peer was caught up but stale, and it gave a current state without
   four events. Now a silent majority gets three seconds (`a32bcf6`; the unit test of `caught_up` had asserted the
   opposite), and disk generations spread faster (`f025b24`). That narrows the window, and does not close it.
8. **A job ran on a half-updated room** (10094, at `52c2347`). A failed write leaves the history one event ahead of the
   seals. The worker throws such a room away, but only after the group's other jobs, and one of those panicked. Ending
   the group at the failure makes that seed pass, and is the fix.
9. **A refused copy is kept, and may never be passed on** (2364, at `c7542e7`). It is what is left of bug 2: the copy no
   longer counts, but its holder still takes it in. See below.

### The three that were left open

All are in `1ca0415`. Each has a test, and the four in `cli/tests/serve/` were seen to fail without their fixes. No limit
of the checker was changed.

**An old disk on a stale peer's word** (what was left of 7). Any grace only moves the window, since a partition can outlast it.

| Option | |
|---|---|
| Wait for every peer | One dead peer stops every restart |
| A longer grace | The same bug in longer partitions |
| Go on only while a majority holds our newest disk generation | The small side of a partition would stop taking events |
| **All but one configured peer, or a majority, however long it takes** | Chosen. The wait ends after `rebuild_wait_s`, as a rebuild's does |
| **A backup says that it is one** | Also chosen: the archive holds the file `rebuilding`. It does nothing for snapshots |

[What remains](../docs/promises.md#what-is-outside-them) cannot be told from an ordinary restart. The price is that a
server which restarts on the small side of a partition, or in one half of four, now waits for the heal. Over `simulate --seed 1
--seeds 600`, refusals went from 27,646 of 189,833 calls to 27,802 of 190,102, with all three fixes.

My first version took a peer that answers and does not deliver for a silent one. Two lying peers of three then kept a server
unready, and `peers_that_stall_or_forge_cost_only_time` failed. Such an answer now counts after ten seconds.

**The refused copy** (9). The newcomer did not hold the room yet, parked the copy, refused it, and resolved it after its join.
It now asks whether it holds the room and lets the sender read *before* it takes a copy in. Pushing events back would also
cover those that it pulled, but needs a durable note of where each came from: without one, it would hand a private room to
any server that once served it. That was not built, so the gap for pulled events is stated in the promises.

**Too few current states** (1867). We had put this down to its faults, and that was wrong. In the trace, the last partition ends
at 52.8 s, all three mirrors are soon up to date with each other, and they stay unready until 61.7 s. The newcomer, restarted with
them, would not let them read and was "undecided" until it had caught up, which it could do only from a mirror that had. Only
the ten seconds of bug 6 ended that, and each blackout began them again. Once all configured peers are up to date, undecided now
counts as a no. So a seed that fails for too few answers deserves to be read.

With these two fixes alone put on `c7542e7`, both seeds pass. The faults of 1867 are the same, and its servers agree 5.2
s after the last, where it was 12.3 s. It still needs all four acts. Seed 2364 plays out differently, so its pass shows
less than its test does.

No seed has failed since: 30,001 to 33,000 with the server of `1ca0415`, 33,001 to 35,500 at `ae9995c`, and 40,001 to 50,000 at
`03d8cf7` (`simulate --seed 40001 --seeds 5000`, and the same from 45001). No seed has shown the two gaps that remain.

## Where the test itself was wrong

The checker and its limits were never changed. The clients and the length of a run were, after failures:

- **Readers asked for a certificate only half the time**, and 70% of the time of any server, while the checker counts
  only proven states as answered. 27 of 600 seeds failed for too few. They now behave as those of `faults` do, and always
  ask for one, so more is checked.
- **Withheld parents were posted only after all joins had ended.** With a join stuck on bug 1, their children were
  reported as lost too. They are now posted when the faults end.
- **Six of 600 seeds still had less than a tenth answered.** In the five that I read, all servers had restarted within a
  partition or again and again, or a pause and a partition had left one that could answer. Promise 6 demands those
  refusals. Lowering the limit or drawing milder faults would have weakened the test. Such a seed now goes on with more
  faults, four acts at most, and is held to the same tenth over all of it. For that, posters keep posting new events
  until the faults are over. One seed in 10,000 still fell short after four acts, and that was a bug: see 1867 above.

### The further acts did hide something

Somebody who wrote none of this then asked whether going on until a tenth is reached is a rerun until it passes. Two planted
bugs, which only refuse, say that it was. Each ran seeds 1 to 100, by `tools/planted-bugs/run`.

| Planted bug | Short of a tenth after one act | After up to four | What catches it now |
|---|---|---|---|
| none | 0 | 0 | |
| Five needless seconds before a server is caught up | 38 | **0** | at most three seeds, plus one in 30, may need more acts |
| A copy on every peer, where one would do | **0** | **0** | calls that no fault excuses: 34 seeds |

So the acts had turned 38 failures into none, and the tenth had never seen the second bug at all. Going back to one act
would fail 19 of 1,500 seeds without a planted bug (from 70,001, at `0cafa64`), so the acts stay, and are counted. The
second check, `check/refusals.rs`, asks of each call whether a fault excuses it. In those 1,500 seeds, 9 of the 124,415
that none excuses went unanswered. Neither check tells a server that is a little slow to come back, by a second or so,
from bad luck.

## A second reader

**The two checks can fail, and are right as far as they go.** Somebody who wrote neither ran seeds 1 to 100 of a build with
the planted bugs again, and planted one more.

| Planted bug | Seeds that fail | Needed more acts | Unanswered, of the calls that no fault excuses |
|---|---|---|---|
| none | 0 | 1 | 0 of 8,055 |
| Five needless seconds | 0 | **34** | 0 of 5,443 |
| A copy on every peer | **36** | 0 | 519 of 8,638 |
| One question in 20 is refused | **4** | 1 | 217 of 8,331 |
| One question in 50 is refused | 0 | 1 | 105 of 7,997 |

The last passed, at nearly 200 times the honest rate, since a seed has only about 80 such calls and may lose a tenth.
The campaign already added them up, and now it judges the sum: ten, plus one in 500. That catches it, and seeds 1 to 400
without a bug pass, with 0 of 32,150. `faults` has no campaign, and keeps the tenth. `ef01721` had loosened the limit on
acts, from three to six in 100 seeds. That is fair: at one seed in 80, three would fail one honest campaign in 27.
Neither check sees a server that has not given a current state since its last fault. Only the acts do.

**The gap in promise 7** now has a test, and stays. Every cure gives something away or is not small.

| The member could | But |
|---|---|
| hand back what it pulled from that server | A pull takes the list from one server and the events from several, so a server could list IDs that it never had. It may have given a redacted copy of what is now whole. The note would have to be durable, and the next member that pulls the event has none |
| let anybody read the state events of a public room | That is another rule of who may read, and the event may be a message |
| pull only from servers that it lets read | No newcomer could get its history from a mirror |
| be shown only what a second mirror has | It closes the gap, and leaks nothing. But every event would wait for its copy before it spreads, and a mirror's log would have two ends |

By reading, and not tried: an event that the member then builds on the lost one is acknowledged once a mirror keeps it, and
waits there for a parent that the mirror may not fetch.

## Three campaigns

Three campaigns, in a dev build on one busy machine. No seed was left out.

| | Seeds 1 to 10,000 at `c7542e7` | Seeds 10,001 to 12,400 at `52c2347` | Seeds 40,001 to 50,000 at `03d8cf7` |
|---|---|---|---|
| Faults, and disks lost among them | 148,620; 8,055 | 35,863; 1,906 | 149,019; 7,993 |
| Events acknowledged, and **lost** | 1,524,285 and **0** | 365,273 and **0** | 1,520,246 and **0** |
| States checked, and **wrong** | 976,907 and **0** | 233,581 and **0** | 971,802 and **0** |
| Certificates verified; joins | 552,156; 18,549 | 132,335; 4,449 | 552,853; 18,594 |
| Simulated time to converge: median, worst | 3.0 s, 25.5 s | 3.0 s, 25.4 s | 2.9 s, 25.6 s |
| CPU-seconds a seed | 0.61 | 0.65 | 0.62 |
| **Seeds that failed** | **2** | **1** | **0** |

In the last, 156 seeds needed further acts, and 61 of the 820,163 calls that no fault excused went unanswered, which is within
the checker's limit. At `03d8cf7`, seeds 1 to 150 each gave the same trace twice. The three that failed earlier are fixed:

- **2364.** A newcomer kept a copy that it had refused, and would not give it back to a mirror that had lost it.
- **1867.** Only 26 of 301 current states were given. After each blackout, the mirrors and a newcomer waited ten seconds
  for each other.
- **10094.** After a failed write, the next job of the same group met a half-updated room and panicked.

In another build, a server with an old disk gave a current state too early, on the word of one stale peer. It now waits for
most of its peers. What remains of that and of 2364 is [outside the promises](../docs/promises.md#what-is-outside-them). Each of these
came about once in ten thousand seeds, so one clean campaign does not show that nothing as rare is left.

Before these campaigns it found six bugs that those on real processes had not. Two of them
lost acknowledged events.

`tools/planted-bugs/run` then planted bugs in a copy of the sources. Of seeds 1 to 100:

| Planted bug | Seeds that fail | As promise |
|---|---|---|
| an acknowledgement before the write | 26 | 2 |
| an acknowledgement without a copy | 52 | 2 |
| a stale cache after a late auth event | 31 | 2 |
| a guess at a missing ancestor | 91 | 4 |
| no witnesses needed | 9 | 1 |
| no catching up | 29 | 6 |
| a copy on every peer, where one would do | 34 | calls that no fault excuses |
| five needless seconds before it is caught up | 38 need more acts | too many such seeds |
| one question in 50 refused | none alone | too many refusals in the campaign |

Another, a skipped check in the resolver, was not tried: it would be in the offline resolution too.
