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
