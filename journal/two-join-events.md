# A join leaves two events at most

**The problem.** Every template that a newcomer tried became a join event, and it tried as many as it took. With witnesses that
were not in the room a join wrote 12, and a failed join wrote 17 while telling the user that it had failed.

**The decision.** The first template is still signed before any witness has vouched for it, since that is what makes a
join [two round trips](two-round-trips.md). The second is the last, so it is signed only when it is known to work. The
newcomer is now a state machine (`crates/protocol/src/join`), whose tests play such cases against scripted servers.

## Making the second template work

| Option | |
|---|---|
| Take the next contact's template | Two hostile contacts use up both events |
| Take a witness's | It may be on the far side of a partition, and a contact that is behind lacks it as well |
| **Take any whose parents the witnesses have signed, and whose `auth_events` a witness's template has too** | Chosen. It costs one more round trip |

The first two were reasoned about, and not built. Statements cover only the parents, which is why the rest needs a witness's template.
In 1,000 scripted joins with up to 14 hostile contacts and one honest one, each took under 3 s and two events at most.

**Without witnesses both aims cannot be had.** A template on secret parents looks like an honest one, so *k* liars need *k* + 1 events.
We chose to get in: a contact that has turned down every join so far gets one on its own template.

**Histories.** A history is known to be right only at its end, so any fixed number of places can be held by liars. All
contacts' histories are now checked side by side, once the first has had as long as an honest one needs by the waiting
contact's own figure for the room.

## How fresh a template is

The times that a witness signs need a walk back from two sets of heads, and one event on an ancient parent makes that
walk as long as the room. So a witness keeps its parents of each second, and walks back only to the newest that the
asked heads descend from. Dropping those after 30 seconds would let a flood of siblings force the answer "unknown". They
are thinned instead, by half for each doubling of age.

## What it cost

    roomstate-lab storm --scale 0.01 --seed N
    roomstate-lab bench joining --scale 0.01

Release builds of `5db166e` and `3041d63`, side by side on 32 cores at a load of about 55. The second has other changes too.
One run each, of 25 to 29 joins, so the p99 is the one worst join.

| Verified join, p50 / worst in ms | Before | After |
|---|---|---|
| Seed 1 | 370 / 783 | 381 / **1,228** |
| Seed 2 | 380 / 1,497 | 387 / **3,155** |

The median held. The worst join is in both seeds one that arrives at the very moment of the heal, and it got worse.
The log of another run of each seed, with `--until verified` in a development build, showed two causes.

- In seed 1 the second template was needed, and its extra round trip came after a wait of up to a second for a silent
  resident. That wait is now 550 ms, with which the join took 766 ms.
- In seed 2 the join was verified after 1.0 s, and then held back for 2 s as stale. Our reading is that witnesses on the
  far side of a partition of over 30 s find this side's parents stale, while nobody has a fresher template until the
  merge. The wait now ends 1.8 s after the join was signed. That was not measured again. The worst join of this run took
  3,483 ms. **Parents from before a heal and the 30-second rule are at odds**, and that is still open.

At that load `bench joining` could not tell the two apart. A join on kept connections took 0.60 to 1.09 ms of processor
time before, and 0.56 to 0.96 ms after, and a witness took 1.0 to 1.4 ms for each newcomer before, and 1.1 to 1.3 ms
after.

## Removed, and left open

- Disputes no longer wait until the room is quiet. [Waiting had only moved them](bursts.md#where-a-bursts-core-went).
  Its removal was not measured in a room that is large enough for it to matter.
- The demo's newcomer used the join that the forger had saved, on the forger's old parents, as a retry now must. The
  demo forgets that join first.
- Without witnesses nothing tells how recent a template is.
- A template on kept statements takes no steps to take in a restriction. After a ban they are simply not offered.
