# The full storm with members collapses at the heal

**The problem.** With attackers among its servers, the storm of 3,000 joins collapsed when the partition healed, and most later joins never finished.

**The decision.** This entry fixed nothing. It traces the collapse to large merges that hold up a resident for seconds, and lists what to try.
[The next entry](merges-beside-the-room.md) tries those things.

## How we knew

A short storm on 96 machines, with 1,000 newcomers, had missed its targets but ended well: see
[storm-with-members.md](storm-with-members.md). We then ran the real schedule of 3,000 newcomers in ten minutes, twice.

| Run | Outcome |
|---|---|
| `c880b1c`, seed 2 | Until the heal at 240 s, joins took 350 to 560 ms in the median. From 280 s on they took 5 to 260 s, and from 420 s on most never finished. Residents used 400 s of processor time each, and had not agreed at the end. |
| `5a423a3`, seed 3, with slow jobs logged | The same began. A resident still worked out one to three large merges a second, 80 s after the heal. We stopped the run there. |

The first run's report counts 2,139 joins as `wrong` and 5,991 events as `lost`. Those counts mean that it could not check them: the residents that
write events down lacked their ancestors, and 87 of the 96 hosts had not written their last records when we collected them. So **that run
says nothing about correctness, either way.** Most of its hosts had also started some seconds late.

## What the second run showed

Each of the 16 residents that we looked at had spent 4.5 to 16 s in slow jobs that inserted pulled events, by 30 s after the heal. On one of them we read the log
line by line. Two single jobs took 6.7 and 8.8 s, each with about 1.95 million conflicts. The first came 20 s before the heal, and the second
in the middle of it. That many conflicts means a merge with an ancient parent. The room's export has an attacker's event from shortly before the heal,
with a parent that is older than the 64,000 events that we exported.

The budget for such merges limits how often they come, but one merge cannot be interrupted. So each resident stood still for seconds
just when it should have seen somebody else's merge of the two sides. Its own users' joins then made a merge of their own. In the 110 s after the heal the room got 61
large merges: 36 by residents' users, 9 by newcomers and 16 by attackers. Each has a new shape, with up to 96,000 conflicts, and costs every resident
100 to 600 ms. Feeders' heads and witnesses' answers add merges that are in no event. Residents that lag then make more.

## Without attackers

The same build and seed with `--without attackers` did not collapse. The twelve residents that we looked at each had 3 to 27 slow jobs after the heal,
and none between 50 and 75 s after it. The verified join took 372 ms in the median and 1.0 s at p99, and nothing was wrong or lost: the figures (`docs/results/storm.md` at `3faad224`).
Leaving the attackers out also changes the rest of the schedule that the seed draws. So this shows that attackers matter, but not that the one merge is the whole cause.

## Wrong guesses

- We first blamed members, whose first messages leave hundreds of branches on the pre-heal parents. They made few of the large merges.
- We expected the rationing of feeds' merges and the longer series of lagging merges, which both came between the two runs, to be enough.
- The short storm had attackers too, and survived. Small runs have now hidden a collapse four times.

## What to try

1. Work out a large merge beside the room, and commit it when it is done. This removes the stall whoever causes it.
2. Give ancient merges no turn while a backlog is expected or a far branch is unmerged.
3. Let a resident that has just stood still wait a quiet period before it merges, since its view is old.
