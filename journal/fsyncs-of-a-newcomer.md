# A newcomer's fsyncs

**Problem.** A first message waited for about 40 fsyncs in a row, and storms with their folders in memory had hidden that. A commit was three in turn: the log, its count, and the count's note.
`server.db` synced under its one lock, and every read committed whatever keys were pending.

**Decision.** A transaction begins a sync only for the rows that it has written or read. It writes its commit under the lock and waits without it, and one waiting thread syncs for all. The count and its note are synced side by side.

## The steps

In these runs all servers are 200 ms apart, and five newcomers have fsyncs of 100 ms. The count is the time that they take more than the others, in the median. The machine was busy, and the build unoptimised.

| Change, each with those above it | The join | The first message |
|---|---|---|
| None, at `e11930f4` | 12 | 40 |
| Shared syncs, reads that wait for no other rows, and the count beside its note | 8 | 20 |
| A key is synced after 2 s, the room's mark shares the join's commit, and the log starts over less often | 4 | 12 (10 to 16) |

`newcomer-waits-for-few-fsyncs` counts them directly, on loopback: 12 and 27 before, 4 and 14 with the above, and 4 and 12 once an empty list of used transactions was no longer stored.

## Options

| Question | Considered | Chosen |
|---|---|---|
| How readers avoid an fsync | A second connection with its own snapshot, which the exclusive lock rules out. A separate call for reads, which each of 150 callers would have had to choose rightly | The database lists the rows that are not durable, and a read of one of those waits |
| When such a read waits | At the transaction's end, without the lock | At once, under the lock, since some transactions delete files or change memory by what they read. Only the counter of versions is read without waiting |
| A key's sync was in the way of the next write, which then waited for two commits | Two syncs in flight. That is free only on a simulated disk, and a failed fsync tells only one of two callers | The key is written at once, so that it survives a kill. A contact syncs it when it gives a template, and otherwise the next commit takes it along |
| One fsync for a commit | Writing the count beside the log | Not built: a crash would then look like the loss of an acknowledged commit |
| A thread for the note | Always | Only while syncs take over half a millisecond. Starting it would cost a fast disk more than it saves |

## What failed

At first a transaction waited for nothing but its own rows. **That lost an acknowledged event.** The list of parked events is kept in memory, so a second copy of one touched no row, and was acknowledged while the first was still being synced.
We had searched the callers for empty transactions, and not for those that read memory. Reading the row there would have mended one caller of 150. Now every transaction also waits for the syncs that earlier ones are waiting for, as under the old lock.
So a reader of one room still waits for another's fsync. Only a call that promises to read nothing but rows can avoid that.

## What is left

Four commits are needed: the signed join, the verified join, the outbox, and the acknowledgement. That is 8 fsyncs. The other four are the feed's commits,
for which a member's own writes wait, since it publishes its view only once that is durable. Its readers wait for them too.
