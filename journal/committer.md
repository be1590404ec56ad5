# A committer, and the published present

**Problem.** A commit synced the write-ahead log, its count and its note in turn on the room's thread. In a room without notaries it first did the same for
`server.db`. Every template, question and join waited behind that, so eight threads served hardly more joins than one: 910 a second against 670.

**Decision.** The thread only writes a commit. A committer syncs it and releases the replies, on a thread that it borrows while commits wait. The usual
template and a repeated question are answered from an immutable value that the committer publishes. No file format changed.

## The committer

| Question | Considered | Chosen |
|---|---|---|
| Who syncs the log | A second SQLite connection, which the exclusive lock rules out | `synchronous = NORMAL`, and an fsync of the log's file by the committer |
| Its descriptor | A fifth for each room, which costs a fifth of the rooms | One that is open only while a commit is in flight. Without a spare one, SQLite syncs again |
| When a group ends | After four times a commit's duration, as before | When the commit in flight has ended, or before a long job |
| Waiting for the committer | The worker waits. With thousands of rooms, waiting workers could fill the pool that the committers need | Nobody waits: the committer queues an empty job, and whoever needs it finished does its work |
| New keys in `server.db` | A copy in the room's transaction. An export or a backup would then have two places to look | A join waits for its key before it is queued. A commit waits only for the keys of its own events |

A key must be durable before its event is even written, since a killed process leaves an unsynced commit behind. So the committer cannot save keys.

## The published present

The plan was a present from which everything is read. But states live in an arena that its thread collects, and the tries' counts are not atomic. So the value holds no state:

- **A template** is made and checked once for a made-up stranger. The rules cannot tell that one from any user whose server the room has never heard of.
- **A statement** never changes, so the first question's job leaves it behind. The times are worked out for each asker, from a copy of the newest events' parents.

Access checks, feeds and the join itself remain jobs, and so does the fallback of both kinds. That made `node` larger, where it was meant to shrink.

## Thousands of forward extremities

Their merge is again made beside the room, now as a dense merge. The check of unmerged restrictions, which made the same merge inside commits, uses it too.
`4b44eb52` copied the columns on the other thread, and a test showed that they could get ahead of the detached history. They are now copied when the merge begins.

## Figures

    roomstate-lab bench joining --scale 0.02 --visitors strangers

On an idle 32-core EPYC machine and its disk, three runs each, in turn. The resident has one core. No answer was wrong.

| | `806621a6` | `47090ac9`: all of the above |
|---|---|---|
| Processor time for a join, at 250 a second | 2.46, 2.39, 2.36 ms | **2.75, 2.73, 2.70 ms** |
| p99 at 250 a second | 31, 27, 35 ms | 43, 38, 29 ms |
| p99 at 500 a second | 155, 120, 91 ms | **2,680, 84, 1,360 ms** |

**The guess that less waiting means more joins was wrong for one core,** which was never idle. Three things had depended on the old design. Joins gathered
before a commit only above a rate of *jobs*, which had now halved. An overrun refused templates that waited in the queue, where none waited any more.
And keys were synced without a pause. `86df4afd` mends those.

## Published templates in a crowd

At first up to eight templates were published, and the last served all further requests. Among 200 forward extremities, twelve joins then shared
one choice of parents and merged hardly any, which an older test noticed. Now one template is published, and none while a join could not merge all forward extremities.

And keys were synced without a pause. `86df4afd` changed all three, **and that brought no gain that could be seen.**

These three runs are of `2e4c48bb`, which has other work too. The three benchmarks shared one disk at the same time, and the old commit could not run beside them,
since the harness now writes a newer store format. So they do not compare exactly with the table above. The last run waited for its host's processors.

| | Three runs | Target |
|---|---|---|
| One core: joins a second with p99 under 50 ms | **250, 250, 250** | 1,000 |
| … processor time for each, at 250 | 2.58, 2.72, 2.91 ms | |
| … at 500 | **387 served; p99 of 1.2 s; 430 served** | |
| `--cores 8`: joins a second with p99 under 50 ms | **500, 750, 250** | 3,000 |
| … p99 at 1,250 | 98 ms, 76 ms, not reached | |
| `--visitors askers`, one core: new servers a second, each with a handshake, a template, a key and a question | **250, 500, 250** | 700 |

Each change's gain by itself was not measured, nor was the wait of a join during a backlog or on a slow disk, which is what the design is for.

One profile of an overrun on a busy machine gave the room's thread 29% of the processor, and a third of that was making templates to publish, mostly their merges.
Syncs took 7%, and `malloc` 7%. Most of the rest was handshakes and HTTP. So one core cannot reach its target by any change to the room's thread alone.
The next thing to try is to publish templates only while jobs have to wait.
