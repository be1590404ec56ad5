# Clients on member servers

A member answered 503 to its users' reads, and a client's join always fetched the history. So no person gained anything from the verified join.

**Decision.** The rules in `users` read a room through one trait, `View`. A resident fills it from its log, and a member from its timeline and from proofs.
Only the chosen options were built. The others lost on argument, and have no figures.

| How to have one view | Why not |
|---|---|
| A member keeps the whole state for its clients | The first sync would wait for all of it, and the history visibility needs old states too |
| A blocking trait, with a thread for each of a member's reads | A silent resident would hold those threads |
| **An async trait. A resident's futures never wait, so they are polled once, inside one job** | It costs an allocation for each call, which was not timed |

## What a member lacks

- **The order of the history.** A gap is filled after the events that follow it. Holding the stream back until then would stop it for good if a branch had vanished.
  So events that fill a gap are left out of the stream, which says `limited`, and scrolling back follows the graph.
- **Where a former member's room ends.** Positions cannot tell, for the same reason. I meant to use the depth in the sealed record, but that counts only power levels,
  and an event's own `depth` is its sender's word. The witnesses are asked which events the leave descends from.
- **Its own join, until the first frame.** The join counts as an entry on top of its parents' state, so `/sync` does not wait for a feed.
- **The difference of two states.** A resident names the keys, unproven. The memberships of our own users are proven anew at each change, so that word never decides who reads.

## Large states

Refusing a sync for one large room would let anybody who can fill a room's state lock its users out of all others. So such a room comes with its main settings, and says so.
Lists are streamed, and need no limit.

## What it costs

[In the full room](../docs/results/performance.md#the-client-api) a client has sent and sees the room after 55 to 123 ms, and has the members after 12.1 to 14.7 s.

I guessed that the resident's budget for one sender held the list back. With `sender_cpu_percent = 100` it took 13.2 to 14.2 s, so it does not.
During a list the contact used 106% of a core, the member 53%, the witness 9% and the client 5%. All ranges come from one resident, which packs one at a time.
Spreading them over several residents, as a join's stage 2 does, has not been tried.
