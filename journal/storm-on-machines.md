# The storm on real machines: the heal that collapsed

**The problem.** The first time that [the storm](storm.md) ran on separate machines with the full room, it collapsed when the
partition healed. Joins stopped finishing, and the residents never agreed.

**The decision.** Every new event had become a large merge of its own. Servers now leave half-fetched branches unmerged, and let
late events wait so that one merge takes in many. We also compared QUIC with TCP, and kept both.

## The baseline

The *baseline*, `2778e93`, is the first commit at which the storm runs the verified join from start to
finish. On one machine and a small room it looked slow but sound: [storm.md](storm.md) has those figures.

We then ran it on one-core machines with the full room, in eight sites 25 to 230 ms apart.
Machines differ in speed, and their traffic goes through tunnels that use the same core. These storms last
120 s, so each resident meets 5 times (48 machines) or 10 times (16) as many newcomers a second as at full size.

**It collapsed.** Up to the heal all was well. After it, joins stopped finishing, residents grew past 1 GiB,
and they had not agreed when the run ended. Nothing at a small scale had hinted at this, because a merge of
500 conflicts is cheap however often it is made.

| 16 machines, 92 joins in reach | Verified, p50 / p99 | Unfinished | Both sides merged, p50 | Resident's memory, p50 |
|---|---|---|---|---|
| `baseline` | 3,247 ms / never | 16 | 39 s | 974 MiB |
| with better hedges (`dc18ce1`, without QUIC) | 1,375 ms / never | 21 | 36 s | 1,041 MiB |
| with QUIC and few large merges (`5002905`) | 509 / 5,414 ms | 0 | 24 s | 795 MiB |

Each is one run. During the second we also read metrics and an export from two residents, which added load.
No run had a wrong answer. The second, and the baseline on 48 machines, count 231 and 112 acknowledged events
as `lost`: they, or an ancestor, had not reached the residents that write events down when time ran out. We did
not look for them on the disks.

## First guess: the join needs better second attempts (hedges)

Two causes were known from the small runs, and we fixed those first.

- **The contact is a needed witness.** With three honest witnesses on a side and the contact one of them, two
  are left, and the join waited for the heal: 21 s. Popular servers are in both lists, so this is about 3% of
  joins. The contact now names other residents, through which it counts. Such joins take about a second.
- **The contact is ahead of the witnesses.** It has merged both sides and they have not. It now offers a second
  template on its parents from before, and a witness pulls what it is asked about. We considered having residents
  hold the far side back for some seconds instead. That would make every join stale to save a few a round trip.

They fixed the small runs, and did nothing for the collapse.

## What it was

A resident's metrics 14 s after the heal showed 6,726 of 28,000 events pulled, and jobs of up to 400 ms.

1. **The backlog queued behind uploads.** Inserting pulled events shared the lowest priority with chunks of state for
   newcomers, and got one slice of 5 ms for each round of them. It has a priority of its own now.
2. **Every new event was a large merge of a new shape.** A new event cited all heads, among them the head of a backlog
   that was half pulled. Each such event costs 100 to 400 ms, *on every resident*, and 11 a second arrive. Slow
   residents stay mid-backlog for longer and so make more of them. Reuse does not help, since the shapes differ by
   thousands of events. (We first blamed the size of the cache of merges. [heal-memory.md](heal-memory.md) shows
   that they did not evict one another.)
3. **Pulls displaced each other.** The right to run a large transfer lapsed after 2 s, and the first chunk from a
   far peer takes longer. Logs showed three or four pulls of exactly one chunk before one got going.

For the second, making the merge faster could never be enough, so we stopped making them. A server now
counts the ancestors by which heads differ. Half a backlog is not merged. Two sides of similar weight are merged
at once. After that everybody builds on the merge, and what slower servers add to the old sides waits up to 10 s,
so that one merge takes in many. We count ancestors and not state, since a merge drops the events that lose, and
its own parent would then look like a partition's other side. Changes 1 and 2 went in together, so we cannot say what each gave.

The costs: an event on an old side can take 10 s longer to bind new events, and more if there are over 20 such
heads. And this restrains only our own servers. Others can still send large merges as fast as they like.

Chunks also became a quarter of the size, and are kept packed by the hash of their subtree. Each resident is asked
first for its own eighth of the state, so 16 MiB of cache is enough. We did not measure that change alone.

## QUIC or HTTP/2

The same build (`071877e`), schedule and 48 machines, with `federation.quic` on and off, once each:

| | Verified, p50 / p90 / p99 | Sockets of a newcomer, worst |
|---|---|---|
| QUIC raced against TCP | 416 / 763 / 1,312 ms | 41 |
| TCP alone | 512 / 947 / 1,348 ms | 75 |

The p90 counts four fake newcomers too. QUIC saves one round trip of four, and the middle of the distribution shows
just that. The p99 is set by hedges, not by handshakes, and one run cannot tell the two apart there. Both stay,
since TCP is needed wherever UDP is blocked.

## What was left

[Two round trips](two-round-trips.md), [the heal on 100 machines](heal-on-100-machines.md) and [stage 3](stage-3.md) go
on from here. The joins over a second either arrive while their witnesses are still catching up on the heal, or have a
first attempt that cannot succeed and then cross a line of 200 ms again. Hedging early has a price: on 16 machines,
about half of the newcomers made more than one join event.

We tuned with newcomers that stop after stage 2, because such a run takes four minutes. The one run that went on to
stage 3 came last, and was worse in every figure: the heal took 58 s, and 28 of 130 newcomers were residents in time.
Stage 3 runs at a low priority, but a resident serves it at its ordinary one. We have not yet profiled that.
