# How states are held, and how merges reuse work

**The problem.** A state must be cheap to fork, to compare and to commit to, at any of 2 million events, in 700 MiB.
The same step function must also check a whole history at a tenth of the cost of recomputing, which
leaves about 5 µs an event.

**The decision.** The resolver computes on persistent arrays, and the Merkle tries only commit to the results. There is
one algorithm for merges, and it is incremental.

The options below were weighed by counting hashes and cache misses before any code existed. Only the
chosen ones were built, so **these figures are estimates**. What was measured afterwards is in
[the performance page](../docs/results/performance.md) and the entries that it names.

## Computing and committing are separate

| Option | Estimate for each event | Verdict |
|---|---|---|
| Compute on the two Merkle tries, as first planned | 66 nodes, 8 µs; 3 to 4 µs even without hashing | too slow for the `history` basis |
| One mutable state, moved from fork to fork by deltas | least of all on a chain; 50,000 changes for each switch between the sides of a partition | far too slow in a heal |
| Persistent arrays on `Arc` | 16 counts touched for each node that is copied, 2 to 3 µs | too slow |
| **Persistent arrays in an arena, with mark and sweep; tries only to commit** | 20 copies of 64 bytes, 0.3 µs | chosen |

Keys and events are numbered densely, so a state and its closure are two arrays. The price is two
implementations of `World`, which a verifier needed anyway.

## Old states are undone from new ones

Checkpoints every 16,000 events would have held about 200 MB. Spacing them geometrically came to about
50 MB, and still cost time in proportion to the age. Walking the tree of changes from the nearest state
that is ready to read costs the same order of time and no memory, so there were no checkpoints ([until later](checkpoints.md)). It also
made a restart simple: the log holds each event's changes, and only the newest state is built.

## Paths

With the closure keyed by event ID alone, the three events that every join cites would each lie 21
levels deep. Giving create, join rules and power levels the first bits of the path saves about half of
the closure's hashing and of its proofs. We considered sharing a prefix between one user's memberships.
It needs path compression and gains nothing, since a new membership leaves the old one's count as it was.

Hashes of 24 bytes would fit a branch in one SHA-256 block instead of two. We kept 32: colliding at 2⁹⁶
is not a margin to give up for a few microseconds.

## One incremental algorithm

A separate "reuse" path beside a plain resolver would be state resolution written twice, with the rarely
run copy the one that holds the bugs. So a first resolution is an update from parents that were equal.
The power phase is rerun only if something that it read has changed. In the mainline phase only
memberships and third-party invites vary, so the keys that read one another are replayed together, by
the same plain code, and all others are left alone.

It matched the plain resolver and Synapse on its first run. But small hostile rooms hardly reach the
incremental paths: see [reference.md](reference.md) for the rooms that had to be added.

**A wrong guess.** We expected the merges after a heal to resemble one another, so that reuse would carry
the load. On real machines servers merged backlogs that were half pulled, each of another shape.
[storm-on-machines.md](storm-on-machines.md) tells what came of that.
