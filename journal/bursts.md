# Bursts of 300 joins: packets, disputes and notaries

**The problem.** With all 3,000 newcomers on 100 machines, the p99 had been 3.2 s, and
[we blamed](heal-on-100-machines.md#with-bursts-of-the-real-size) the popular servers' queues. That run had kept no
logs.

**The decision.** A profile showed that most of a burst's time went into gossip's packets and into disputes. Gossip
links now send at most every 40 ms, and disputes look back only as far as they must. A careless fix for late notaries
made the federation collapse, and is described below with its cure.

## How we knew

We ran the storm again with logs, a profile, and each machine's use of its core by the second:

    roomstate-lab storm --hosts ... --scale 1 --seed 3 --newcomers 3000 --duration 150 --until verified

The same code then had a p99 of **1.1 s** (`docs/results/100-before-corking/report.txt` at `3faad224`). These machines took
13 s of processor time where the last had taken 30, in a run three quarters as long, and the heal was exactly on time.
So the server was close to overload, and needed spare capacity. All figures below are single runs.

## Where a burst's core went

- **Packets.** In a burst, the median machine spent 21% of its core on its resident, and 24% on the tunnel that carried
  its traffic. That machine had no newcomer to serve. It was gossip: each event went to six neighbours, each in a packet
  of its own, and a message of over 1,000 bytes was also announced to them all. A real network card is cheaper than that
  tunnel, but the wake-ups are ours either way.
- **Disputes.** [Waiting for calm](heal-on-100-machines.md#disputes) had only moved them. Every popular witness disputed
  with every liar and every false witness, each round swept two million events, and a round that began just before a
  burst held the room for up to 1.9 s.
- Our guess, the witnesses' own work, was the smallest of the three. The most popular resident took 25 to 40% of its core.

| Change (`976fd3c`) | |
|---|---|
| A gossip link flushes at most every 40 ms | On a quiet link nothing waits. A busy one adds up to 40 ms a hop. Batching in the publisher would not have done: a relay must pass a message on as it is |
| A join gets a message of its own | Three contacts publish it. In batches those were three messages, and now they are one |
| A dispute looks back four times as far as the oldest lie that it knows | An older lie shows in the records, and makes it look further back. That costs up to three more rounds |
| Referrals are used after 550 ms, if a contact has given a template and one is still silent | The slowest joins had one good contact, which was overloaded or paused |

| From 25 s on; p50 / p90 / p99 in ms | Before, `f823932` | After, `3b8260f` |
|---|---|---|
| Verified join | 345 / 568 / 1,180 | 315 / 522 / **847** |
| … first contact honest and in reach | 342 / 549 / 1,126 | 306 / 507 / **816** |
| … the burst at the heal | 479 / 878 / 2,003 | 406 / 681 / 1,195 |
| … the next burst | 417 / 626 / 1,377 | 323 / 493 / 682 |
| The median tunnel's share of its core in that burst | 24% | 5% |

The changes were not measured apart. The first 25 s are left out because the second run began badly on purpose, as told next.

## A fix that made it collapse

A newcomer had backed off to a minute from a late notary. We had it ask all notaries at once, at least every 10 s. In the next run the
hosts were ready 11 to 37 s late, by a mistake of ours, and **the federation never recovered**
(`docs/results/100-notary-collapse/report.txt` at `3faad224`). More than half the joins never finished.

The two notaries are also the second most popular residents. One needed 98 s to load its room, with its core full of handshakes.

1. 3,100 servers asked every 10 s. A slow connection is hedged by up to four more, so the slower the notary, the more
   handshakes it got.
2. So joins came without a stapled key. **Every resident then asked the newcomer and both notaries at once.** That is
   100 joins a second times 100 residents, and it would be ten times worse at full size. It kept the notaries down, and
   so kept joins unstapled.
3. With gossip stalled for want of keys, copies were refused. A server then asked each of its 68 peers in turn: 28,000 refusals in all.
4. After 15 s without witnesses, newcomers asked for whole histories. A resident's first one held its room for up to 14
   s, to count origins.

| Now (`3b8260f`) | |
|---|---|
| 1 | Each notary is asked at its own pace, without hedges. A server pauses for as long as it has been trying, up to a minute. A join has them asked again at once, and waits up to 600 ms |
| 2 | A key's own server is asked first, and notaries only after a second |
| 3 | After three refusals, the next peer is asked only after 400 ms, if another is still at work |
| 4 | Origins are counted 8,192 events at a time |

We then started late on purpose. It came out milder: most hosts were within 6 s, and the notaries' about 30 s late. The
first burst was slow, the notaries had caught up by 25 s, and the rest is the table above. Over
the whole run (`docs/results/100-late-notaries/report.txt` at `3faad224`) the p99 was 15 s. Two joins never finished. They had
turned to the history, which takes minutes, and no longer asked their witnesses. Now they do both.

The collapsed run's report counts 574 joins as `wrong` and 304 events as `lost`. For all 574 the reason is that the
event, or an ancestor, was in no record: two servers write each event down, and they were minutes behind. So those could
not be checked. We did not look on the disks.

## Found by reading, before the full size

None of these shows with 100 residents, and none was measured alone.

- **Servers that we had only heard of would have displaced contacts that had answered.** A resident names the latter as
  sources for stage 2. Once we synced with unknown servers less often, a popular sender would have named the same nine
  servers to everybody. At most 16 of the 64 are now unasked.
- **Every newcomer's stage 3 knows the popular witnesses**, so their eight places for readers would always be full. A
  witness in demand keeps one.
- **A configured peer that was cut off before the start** was tried in one round out of thousands, once there were many
  names. It is now tried all the time.

## What it came to

[Three runs](../docs/results/storm.md) of `af64b84`, on new seeds. The real schedule had a p99 of 770 ms, and the run
through all stages met every target. They also have [a cheaper stage 2](stage-2.md) and
[narrower columns](heal-memory.md#narrower-columns).

We could not get 1,000 machines, so the third put ten residents on each core, with a tenth of the events. We expected
each machine's load to be as at full size. It was more: an idle machine was a quarter busy, and a burst of 30 made it
three quarters. Syncs, links and wake-ups do not shrink with the events. Its p99 was 3.2 s. On its slowest machines,
pulls took over from each other every 5 s and checked the same chunks again.

Limiting how far a dispute looks back costs a round in `bench disputes --scale 0.3`, 6 against 5. It gains little there,
where lies are anywhere in the history: a median of 182 to 210 ms against 205 to 268. The proof of a lie still holds the
room for about 250 ms.

## Left as it is

The first event of a backlog needs the tries of the state at the fork. That holds every resident for 0.4 s in the median, once, just as
the heal's burst arrives. Walking back in steps would spread it out, for perhaps twice the work. We did not build it.
