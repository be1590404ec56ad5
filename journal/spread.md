# Spreading and catching up

**The problem.** Every resident must get every event: within 3 s normally, within 30 s of a heal with 50,000 conflicting
events, and 2 million of them after a wipe. Connections and traffic may not grow with the federation, and a tenth of
the peers lie or stall.

**The decision.** Gossip spreads new events, each room compares forward extremities with a bounded number of contacts, and a
server that is behind reads another's log as IDs and fetches the events from anybody.

All figures are from real processes, with round trips of 25 to 229 ms added by the lab's proxy:

    roomstate-lab generate --shape harbor --scale S --out ROOM
    roomstate-lab spread --room ROOM --servers N --json

Each server is told of two neighbours and finds the rest. The proxy imitates neither bandwidth nor slow start. The 32
cores were shared with other work, at a load of 40 to 100, so times are pessimistic and each is a single run.

## What grows with the federation

| Servers | Scale | Connections, median / worst | Idle bytes/s in, median | An event reaches all, median / worst | One hash after the heal |
|---|---|---|---|---|---|
| 6 | 1 | 20 / 22 | 1,038 | 111 / 153 ms | 11.6 s (55,486 events); 12.0 s in a second run |
| 16 | 0.05 | 35 / 39 | 1,333 | 164 / 214 ms | 3.7 s (2,787) |
| 32 | 0.05 | 37 / 48 | 2,953 | 224 / 276 ms | 4.5 s (2,787) |
| 96 | 0.05 | 36 / 57 | 4,367 | 466 / 684 ms | 5.9 s (2,787) |
| 192 | 0.01 | 35 / 48 | 4,381 | 723 / 1,116 ms | 6.8 s (556, after 90 s apart) |

Connections are flat from 16 servers on. Idle traffic grows until a sync with a random contact nearly always needs a new
TLS handshake, and then stops. Spreading grows with the number of hops. Nothing above 192 was run with this command, and
only that run had notaries.

## Is gossip worth having?

Comparing and pulling alone are complete, and gossipsub is a large dependency. 32 servers, both runs at the same time:

| | An event reaches all, median / worst | Connections | Heal |
|---|---|---|---|
| With gossip | **224 / 276 ms** | 37 | 4.5 s |
| `--set limits.gossip_rooms=0` | 3,267 / 4,104 ms | 31 | 4.4 s |

Without it the 3 s target is already missed at 32 servers. It stays, and does nothing for a heal.

## Finding what is missing

Considered, and not built:

- **Walking back from the heads** takes a round trip for each step, everything has to wait until the last one, and a liar
  can fill memory with events that never resolve.
- **Git's negotiation** lets one peer choose and send the events, so others cannot share the work. It also never finds
  rejected events, which are acknowledged like any other but are nobody's head.
- **Set sketches** need an index kept up to date for each room, and do not give the order.

Built: read the peer's log as IDs, and fetch by ID from anybody. The list gives an order in which nothing waits, and every
chunk can be checked alone. It costs 32 bytes an event in each direction. A refill received 216 to 248 bytes an event in
all, TLS included, against about 730 as JSON.

## Refilling 2.2 million events

347 s and 336 s, from five peers. `perf` on the refilling server put about 45% of its time in Ed25519 and most of the rest
in the tries. The network was never the limit. While it served its share, a source's median time to give its current state
went from 2.1 to 4.0 ms, p99 from 6 to 23 ms, and the worst was 91 ms.

A wrong guess: the server used less than one core, so inserting in slices of 5 ms, each with its own commit, looked like
the brake. Slices of 100 ms while a room is not caught up (commit `261ef70`) are the 336 s above, which is within the noise,
so they went again. The two runs were not under the same load; it is worth another look on a quiet machine.

## A partition that would never have healed

A full contact list made room by dropping a contact that was failing. In a partition those are exactly the far side, and
the near side keeps naming more of its own. A 20 s partition between 96 servers healed well, and so did the unit test of
a 30-minute one, because its contacts named no further servers. Once they did, that test had found no way back after
another 30 minutes. Now up to 16 contacts that once answered are kept and retried. A real 30-minute partition
was run later (`results/faults.md` at `2b2e0e85`).
