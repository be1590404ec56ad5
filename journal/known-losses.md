# Known losses

**The problem.** One flipped bit in a room's write-ahead log cost 300 of 600 acknowledged events, and the server was
ready and said nothing. SQLite takes such a log for one that a crash has torn. An emptied file is a new database to it.

**The decision.** Each database counts its commits, and writes that count to a small file beside it: after its own
fsync, and with a second fsync before anything is acknowledged. A database that has fewer commits than its count, or no
count, is a *known loss*, which the server reports.

## The cost

    cargo run -p roomstate-store --example commit -- FOLDER

2,000 commits of one row each way, in turn; three runs. The disk was ext4 on a virtual device that other work kept busy,
at a load of 80 to 96 on 32 cores.

| A commit, in ms | p50 | p99 |
|---|---|---|
| Not counted | 4.0, 4.0, 3.6 | 9.4, 9.0, 8.4 |
| Counted | 8.0, 7.7, 5.9 | 13.9, 13.6, 12.8 |

In memory (tmpfs) it was 5 µs against 6. So the cost is one more fsync, which about doubles a commit. Jobs that wait
meanwhile share the next one. An idle disk was not measured, nor was the effect on a storm of joins. The room could go
on with its next jobs while the count is synced, since only the replies have to wait. That was not built.

| Option | Why not |
|---|---|
| No fsync for the count | It costs next to nothing and survives `kill -9`. But a power cut could take the count back, just when the log's end is most likely to be bad |
| Both fsyncs at once | A crash could leave the count ahead, which looks like a loss |
| The counts in `server.db` | All rooms would queue for one writer, and `server.db` needs a count too |
| Checkpoint at every commit | It also takes a second fsync, and does not notice an emptied file |

None of these was built.

## The order of writes

- A crash between the two writes leaves the database ahead. That commit was never acknowledged, but the next run serves
  it, so opening raises the count first.
- The count is written twice in one write. A torn write or a flipped bit spoils one copy, and is no loss.
- A room's count is made before the room is listed, so a listed room without one has lost it.
- The list of losses is in `server.db`. It used to be a marker file, whose deletion would have been silent. A backup still has that
  marker, but no counts, so without the marker it is a known loss all the same.

## What else was silent

- **Rows.** Log records were counted, but a table's rows were not, and one bit of a page's cell count drops a row. The
  database's totals now include the sum of their checksums.
- **The signing key.** A flipped bit in the seed is a valid key under the old ID. It is now compared with the key of the last run.
- **Going back.** The counts were first added to the row with those totals. Started on such a folder, version 0.1.0
  called the longer row damage and set `server.db` aside, before it had read the stamp that should have made it refuse.
  Only running the old program showed that. The counts have a row of their own.
- **Inner nodes.** The test on real servers flipped a key in a B-tree's inner page. The scan at the start passed, the
  server was ready, and an export then broke off at "record 21 is gone". The test in the store had forgiven that case.
  Files of up to 64 MiB now get `PRAGMA quick_check`. In a larger one such damage becomes a known loss only when a
  look-up meets it.
