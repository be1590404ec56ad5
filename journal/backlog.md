# A heal's backlog, far states, and the start

**The problem.** Everything in a heal waits for the other side's 28,000 events. They took 5 to 20 s, and longest on slow disks.
A far merge took 2 s to hash, the first large merge after a start half a second, and a start 4 s.

**The decision.** A pull goes on while its commits are synced. Far states are hashed on four threads. A large room builds the dense merge's
columns in the background, and its file is checked beside its restore. Each event's own tries are still hashed on the room's thread,
so **the backlog, becoming a resident and the start all miss their targets**.

## What was measured

    roomstate-lab generate --scale 1 --seed 31 --out room
    roomstate-lab bench backlog --room room --stock room/stock
    roomstate-lab bench large-merges --room room --seed 32

The two commits took turns on a 32-core machine that did nothing else. The rows ran side by side, each pair of residents on five cores and
the merges on four, so they shared the cache. Files were in memory. The merges had the history before the partition.
The newer commit also has the committer, without which the pull would gain nothing by going on.

| | `806621a6` | `bc30f403` | Target |
|---|---|---|---|
| Both backlogs, with no delay | 3.4, 2.5, 3.3 s | **4.2, 5.0, 4.0 s: worse** | 2 s |
| … 100 ms apart | 5.3, 6.2, 3.6 s | 4.3, 4.5, 4.1 s | 2 s |
| … 200 ms apart | 5.4, 5.3, 5.3 s | 4.8, 4.6, 4.7 s | 2 s |
| … 100 ms apart, and each fsync takes 40 ms | 11.6, 8.6, 8.3 s | 5.5, 7.6, 6.8 s | 2 s |
| A resident's processor time for that, in those twelve runs | 3.6 to 4.8 s | 3.3 to 4.5 s | |
| … its peak memory | 569 to 636 MiB | **609 to 672 MiB: worse** | 650 MiB |
| Ready after a kill, with no delay | 3.9, 3.8, 4.1 s | 2.6, 2.6, 2.5 s | 1.5 s |
| The first ancient merge after a start | 755, 796, 516 ms | 192, 208, 195 ms | 200 ms |
| A merge that undoes most joins, with its hashes | 1.7, 1.8, 1.7 s | 1.0, 0.9, 0.8 s | |

Each of the last three rows shows one change: the check beside the restore (with a few reads fewer), the columns, and the threads.
The columns also explain the memory: 55 MB that a room used to take only at its first dense merge.

**The first four rows are blurred.** The clock starts with the first byte between the two, and the second server has yet to reconnect then.
In one traced run it finished 2 s after the first, after the same work. That may be why the first row got worse, but we have not shown it. [The cause](where-a-heal-waits.md#two-residents-that-lead-each-other) was found later.
The suite now gives the first server's time too. The two changes to the pull were not measured apart, and batches for posted events not at all.

## Where a backlog's time goes

| Round trips until the first event | Before | Now |
|---|---|---|
| Connecting, and the forward extremities | 3 | 3 |
| Connecting again, for bulk | 2 | beside the next two |
| The log's tail, and samples of it | 2 | 2 |
| The list, and the first chunk | 2 | 2 |

Signatures were checked in strict batches on other threads already, so our first guess was wrong. The traced run waited 0.15 s for chunks
and 0.5 s for other jobs, and inserted for 3.5 s on a busy machine. Of inserting, the tries take 56%, of which SHA-256 is 8. Resolving takes 13%, the door's
own checks 11%, and the log 5%. A quarter of the room takes a newcomer 54 µs an event. At that rate, 2 s leave time for round trips of 70 ms, and no longer ones.

## What lost

One thread inserted both backlogs, on a machine at a load of 50. Each pair ran side by side.

| | Without | With |
|---|---|---|
| Reading ahead for 32 events, in the history and both tries (`e5d5b3c2`) | 6.2 s | 7.6 s |
| … with huge pages on both sides | 5.9 s | 6.8 s |
| Huge pages (`GLIBC_TUNABLES=glibc.malloc.hugetlb=1`) | 5.9, 5.9, 6.2 s | 4.7, 5.2, 5.9 s |

Reading ahead has now lost [three](stage-3.md#what-did-not-make-inserting-faster) [times](heal-memory.md#what-did-not-make-the-heal-faster).
Huge pages cost 16 MiB, which a resident does not have to spare.

- **Sealing 128 events together on four threads** was designed, and not built. A closure's leaf holds its event's seal, so that trie's hashes stay
  in one sequence. From the profile we expect a gain of 28%, which meets no target, and none on a machine without idle cores. For that, the door would
  have to work on events that have no seal yet. It is still the largest gain that we know of.
- **Dropping `PRAGMA quick_check` from the start.** A wrong count of cells hides the last records, and a wrong free page gets a live one overwritten. So the check
  stays, and nothing is written or served before it has passed. A start still reads 2.6 GB. What is left of its time is the restore, whose profile is flat.
- **The invite chain** has a flat profile too: no pass of the dense merge has a tenth of it. It stays quadratic.

## Hashing on threads

Each thread reads the forest and makes a draft of one subtree, and the room's thread adds the drafts. So the forest needs no lock. Four threads give
a factor of two, since the merge, the comparison of the states, the sort and the adding stay on one. More threads would give an attacker more cores for the same budget.
