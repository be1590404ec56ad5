# Restarts, old states and memory: checkpoints in the log

**The problem.** The Merkle tries lived only in memory. In the full room a restart took 7 s, and the state at an old event took up to 1.9 s
on the room's thread, because each needed whole tries built again. The targets were 1 s, 50 ms at p99, and 350 MiB in a heal.

**The decision.** The room's log also holds three kinds of derived record: *summaries* of its events, *saved states*, and the *tops* of both tries, which are their upper levels.
A trie is *planted* by loading its top. Each subtree below that stays *folded*, as a single hash, until somebody looks inside.

**The result.** A restart takes 2.6 s and an old state 82 ms at p99, so both are much better and **both still miss**. Memory did not improve, and the
room's file grew from 707 to 1,227 MiB, which now misses its own target of 1,024. The figures (`results/performance.md` at `2b2e0e85`).

## What to keep on disk

We counted these before building any, so **this table has estimates**.

| Option | Estimate | Verdict |
|---|---|---|
| Every version of both tries | 60 nodes an event, 4 GB | Too large |
| Whole tops now and then, and hash what has changed since | To stay within 20 ms, 3 KB an event | Too large |
| **The changes to the top, every 128 events** | 60 to 100 bytes an event | Chosen. It came to 95 |
| An image of memory, written at a clean stop | 350 MB at once | No help after a crash, nor for old states |
| Columns in pages that are read on demand | A large merge reads 80,000 rows all over the room, which touches every page | No memory saved in a heal |
| A mapped file | | It needs `unsafe`, and its pages count as memory all the same |

The records are in the log, and not in a file of their own. So they are committed with the events, a backup has them, and a repair that keeps the
beginning of the log keeps exactly those that fit. The price is that a flipped bit in one is a known loss, where a separate file could be thrown away.

| In the full room | Records | MB |
|---|---|---|
| Events | 2,216,895 | 695 |
| Summaries: ID, seal, auth fields, edges and changes, with nothing to parse | 2,214 | 237 |
| Saved states: two bits for each event | 172 | 40 |
| Tops: 97 large whole ones of 71 MB together, and changes | 17,330 | 210 |

- **They are checked.** A planted top must hash to the roots in its event's own record, and an unfolded subtree to its folded hash. A summary or a top
  that makes no sense is ignored. Leaves that do not fit a proven hash can only come from a bug, and stop the job with a panic.
- **A restart no longer reads the log**, so damage could have stayed hidden. A file of up to 64 MiB is still read whole before it is used. A larger one is
  read in short jobs after the start.
- **Rare events are not summarised.** Power levels, redactions, redacted copies and waiting events are listed by place and read from the log. So a summary
  holds no content, and no redaction has to touch it.

## An old state, in parts

The work is five jobs: read a saved state, follow the changes from there, plant the tops, hash the subtrees that differ, prove. On a busy machine their
medians were 7, 2, 11, 2 and 1 ms, and their p99s 18, 11, 25, 6 and 5 ms. Questions about old states take turns, so that they do not evict each other.
Beside such a client a join takes 33 ms in the median, against 7 alone, since each of its jobs waits for one part.
**So it is still delayed, and the longest parts exceed 20 ms.** Another thread would need the names, the seals and the log as well as the history. That was not built.

- **A bug that only timing showed.** One question in twenty took 60 ms longer. To decide whether tops were worth reading, the room compared the state with
  its nearest tries, and so swept the whole room for a state that it had forgotten.
- **Old states piled up.** Each has about 5 MB of arrays and 4 MB of tops, and up to 1,024 stayed. Now four do. After a few hundred questions a resident
  peaked at 620 MiB when states of the last 65,536 still counted as new, and at 571 with 4,096.

## The heal got slower, and we found out in a storm

With every trie planted from its top, the first event of a partition's far side held residents for 3 to 9 s. That event is a *merge* of old parents. Its state
is new and has no checkpoint, so its tries were made from the present ones, and that unfolded nearly all of them. Our own simulated heal did not show it, since
it took in both sides after its one restart. Now a restart unfolds the present tries in 1,024 short jobs. A new event starts from those if its newest parent is
near, and from that parent's checkpoint if not. On a machine at a load of 110, the far side then took 1.7 and 2.4 s, and its worst event 0.32 s.

Unfolding gives back the memory that folding had saved: a resident is ready with 416 MiB, and has 497 a few seconds later.

## Memory: folding the lowest levels for good (`7914040a`, removed in `5a7ea96d`)

If small subtrees can be hashed again from an index, they need never be kept. Three builds ran side by side, each after a restart, on a machine at a load of
about 50. The first merge is that of both sides, timed by a few lines added to the example.

    MALLOC_MMAP_THRESHOLD_=262144 cargo run --release -p roomstate-store --example heal -- DATABASE side0.jsonl side1.jsonl 2 1

| Leaves in a folded subtree | Nothing stays folded | 7 to 10 | 14 to 19 |
|---|---|---|---|
| After the first merge | 499 MiB | 449 MiB | 432 MiB |
| … making its tries | 79 ms | 139 ms | 227 ms |
| Peak with 1,000 joins that merge half-pulled backlogs | 671 MiB | 569 MiB | 530 MiB |
| … their time | 38.5 s | 50.3 s | 58.0 s |

A second, busier run of the first two gave 60.6 and 68.2 s, with the same peaks. The last seal was the same in all. We chose the middle column, and took it
back when the storm on real machines was short of processor time in the heal. No column reaches 350 MiB, and the wait of a join matters more.

**What limits memory.** The columns alone take about 340 MiB: rows, IDs and seals 67 each, edges 39, names and the tree of states about 30 each, and the index by ID 20.
Seals and IDs could go to a file, at a system call for each leaf that is hashed. That would leave about 360 MiB with the tries, before any heal, and was not built.

**What limits a restart** is building those columns: a random read for each auth event, two hash tables, and a page fault for every 4 KiB. No part is above a fifth.
Reading the cited rows ahead, 128 events at a time, showed no gain that stood out from the noise.

## Joins a second

`bench joining` had fallen since `2906204`, and the second fsync of each commit got the blame. **The first fix was a wrong guess**: letting a group of jobs last four
times as long as a commit left 750, 750 and 1,000 joins a second, against 1,000, 1,500 and 1,250. A join cost 0.9 to 1.1 ms of processor time at 750 a second,
against 0.7 to 0.8, and its p99 was *lower* at low rates. That pointed to the short pause in which the room's worker gathers jobs at a high join rate, which `64e66190` had dropped. With that pause back (`c00830fe`) a join costs
0.70, 0.81 and 1.18 ms at 1,000 a second, against 0.68, 0.71 and 0.85. The longer groups stay, for slow disks, though we have not shown a gain from them.

For new servers the profile is as flat as [before](one-core.md#a-second-pass-over-new-servers): the room 28%, QUIC's connections 18%, accepting them 8%.
Nothing was done about that, and ten times the load was not measured.
