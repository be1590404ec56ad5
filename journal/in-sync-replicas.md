# In-sync replicas

[The rules](../docs/protocol/replicas.md).

## The problem

One of three replicas died, and the other two went on writing. But each restart of either then refused everything until `accept-loss`, because a start heard every replica.
That rule had replaced "a majority will do", under which a machine that was put back in secret served an old present while the holder of the only copy was silent.

## The options

Only the last was built. The model below plays five weaker forms of it.

| Option | Why not |
|---|---|
| Give a replica up after some time | The old bug again |
| Trust a disk whose generation the live replica confirms | A generation is left up to half a second after an acknowledgement, and not at all across a cut. Waiting for it needs both replicas for each event |
| A numbered list of those in sync, agreed by a majority, as in Kafka | Kafka keeps that list in a store that never goes back. Here one old disk is half of a majority, and forgets its vote |
| Each disk says for itself that it has all that counted on the silent one, and a restart needs all of them to say so | |

No number is needed. A disk's claim is true while the disk is intact, and is withdrawn before anybody counts on that replica again. Two claims from different times may therefore agree.

## What thinking it through changed

- **Both sides fence.** The silent replica may be alive and cut off, and does not know that it is out. If only the senders fenced, it could place a copy on one survivor that the other has never seen.
- **The fence is stored.** A server that forgot it in an ordinary restart would take such a copy without having lost any disk.
- **One disk can go back twice.** A starts on a disk from before the fence, takes a copy from C, and is then started on its newest disk again. A and B now look just as after a plain restart.
  Refusing all copies until a started server has heard its replicas closes that, but stops all writes whenever one server restarts beside a freshly dead one.
  Only C knows the difference, since it has been alone for 30 seconds. Hence rule 6. It is the only rule whose safety rests on clocks, and only in this case.
- **A replica that returns counts before it has caught up.** A copy on a server that is behind has always counted, and is as durable as any.

## The model

`protocol/src/replicas/in_sync/model.rs` runs the real `InSync` and `Inventory`. Each history has 60 rounds of faults: cuts, crashes, late and lost messages, and disks that are emptied or put back to any earlier state, seven times of eight in secret.
It has no disk generations and no gossip, either of which would hide most mistakes. It has no rooms, and a hand-over is one message.

| Step left out | First seed at which a server is ready without an acknowledged event |
|---|---|
| The hand-over | 619 |
| The fence | 1,237 |
| Asking the others at a restart | 5,429 |
| Waiting for the others at a return | 866 |
| Rule 6 | 1,281 |

The test at first had 1,000 seeds, which would have missed three of these. It now has 10,000, and requires each of the five to show within them.
One longer run had 100,000 seeds each of three and four servers, with one and two copies. None failed, and the three with one copy restarted 44,647 times without a replica.

## What it costs

**A returning replica cannot stand in for one that is down.** C is out, B dies, and C returns. Before, A could write with copies on C. Now it needs B, or `accept-loss`.
No design avoids that: if A wrote, and was then put back while C was silent, A and B would have the same bytes as in the restart that is to need no operator.

It replaced none of readiness's cases. A known loss still hears every replica, and all the special cases are about known losses.

A server with a higher `copies` than the other two gets only their number's protection from an old present, while it is out.
