# What a live heal costs one resident

**The problem.** On one-core machines a resident of the full room began at about 600 MiB and reached 1,000 to
1,100 MiB during a heal, against a target of 700. Large merges took 100 to 400 ms each.

**The decision.** Large writes now share equal nodes, and a busy room stays on one thread. Other ideas gained little or
cost too much time. The peak in a simulation fell from 983 to 781 MiB, or 752 with one setting of glibc's. That still
misses the target. The time is unchanged. [Narrower columns](#narrower-columns) later brought it to 648.

## Reproducing it

The export of a real resident turned out to end before the heal. So `crates/store/examples/heal.rs` (`55609d8`)
restores the full room, takes in both sides, and makes 1,000 joins as 100 servers would that merge every head they have:

    cargo run --release -p roomstate-store --example heal -- DIR/common/rooms/*.db DIR/side0.jsonl DIR/side1.jsonl 2 1

A first version, in which servers got the other side all at once and lagged half as much, was cheap: 1.8 s and
662 MiB. With servers that also merge **half a backlog**, it took about a minute. Each such merge is a new conflict of
40,000 to 81,000 events, and reuse has little to offer. Our servers no longer make those, but any server can.

## What was tried

The resolver keeps recent large merges, and *shifts* one to a similar set of parents instead of starting again
([how](states.md)). The *ends* are the conflicted events between which resolution v2.1 takes the conflicted subgraph.
Each row is one run of seed 2, on a machine at a load of 30 to 40. Times are only comparable within a few percent. The
last seal was the same in every row. "Threshold" is `MALLOC_MMAP_THRESHOLD_=262144`.

| | Time | Median join | Peak, MiB | With the threshold |
|---|---|---|---|---|
| Before, jobs on 8 threads by turns | 69 s | 0.8 ms | 983 | |
| Before, on one thread | 57, 60 s | 0.5 ms | 869 | 828 |
| **Large writes share equal nodes** (`f5f23f7`) | 57 s | 0.5 ms | **781** | **752** |
| That, and a changed end re-examines only events that could be above it | 55 s | 0.5 ms | 777 | 752 |
| That, and 170,000 events in kept merges instead of 400,000 | 65 s | 1.2 ms | | 724 |
| That, and no shifts of over a quarter of the conflict | 86 s | 2.2 ms | 761 | |
| That, and parents paired by branches (`cb1a021`) | 88 s | 20 ms | 754 | 728 |

- **Threads.** A room's jobs ran on any thread of a pool, and glibc keeps what is freed in an arena for each thread.
  The worker of a room of 100,000 events now waits a second for the next job before it leaves. The gain is that of
  the first two rows. It was not measured in a real server.
- **Sharing.** Merges reach nearly the same state by different ways, and each wrote its own copy of the arrays.
  Writes of 64 changes or more now look for an equal node first. All arrays then take 37 MiB.
- **Wrong guess: merges evict each other.** Five or six large ones fit. Keeping fewer saves 28 MiB and costs a seventh
  more time, which a heal has less of.
- **Wrong guess: the ends of the subgraph.** The gain was within the noise, so that code went again.
- **Wrong guess: twenty parents are two or three branches**, so compare one of each. Comparing arrays was 28% of the
  profile. But grouping compares every pair for every kept merge, and small shifts paid for that.
- **The tries of abandoned branches** do fill their budget, with about 6.3 million inner nodes. With a quarter less for each event
  and key, as few as 4 states stayed committed, and the run had not ended after 120 s.

## What is left

Besides the arrays, the growth is kept merges (up to 60 MiB by calculation), spare tries, and the merges' lists of
changes, which are never freed. A server that sends merges of ever new halves still costs every resident about 0.2 s each.

## Narrower columns

On 100 machines residents then peaked at 730 to 830 MiB, and [smaller caches](stage-3.md#memory) had gone badly. So this time no budget
was touched. Every large column is a mapping of its own, and `/proc/PID/smaps` of a resident in a storm shows them. We told them
apart by their sizes.

| A loaded resident, MiB | Before | After | How |
|---|---|---|---|
| Events' rows | 116 | 66 | 32 bytes in place of 56, see below |
| IDs, and seals | 66, 66 | 66, 66 | |
| Both tries | 79 | 79 | |
| The tree of states | 45 | about 34 | The state after an event holds its one change, which also names its owner |
| Edges | 39 | 39 | |
| Names | 30 | 26 | Offsets of 32 bits |
| The index by ID | 20 | 20 | |
| Each key's path in the state trie | 18 | 0 | Hashed again when needed |
| The main heap, mostly servers' keys | 20 | 5 | See below |
| **In all**, with the program and the arrays | 584 | 465 | |

- **Rows** (`ef1da0e`). But for its key and sender, what the rules read of an event is like thousands of others, so a
  row names a shared model. The state before an event is the base of the one after it. The power levels are one of the
  `auth_events`, so four bits say which. A timestamp of over 48 bits or a height of over 16 goes to a side table.
- **Keys** (`257bf3a`) were the surprise. Each server had a `BTreeMap` for its one key, and its smallest node has room
  for eleven: 2.5 KB. Whatever needed a snapshot of the keys, such as a dispute, copied all of that. Now each server has
  a list, and copies share it.

**At first this made merges 15% slower**: 55 s against 48 in `heal`. The power levels and the paths had become a second
read that waits for a first. But a merge knows which events come next, so it now tells its `World` to `expect` 128 at a
time, and those reads overlap. Leaves are read before any path is hashed. That gave 45 s against 44, and reading ahead
in the comparison of arrays (`c6f3c38`) 40 against 45.

| Side by side, on a machine at a load of 20 to 45 | `f823932` | `cc9a43b` |
|---|---|---|
| Storm: a resident's peak, median and worst of ten | 710, 728 MiB | **565, 583 MiB** |
| … its processor time, median | 12.5 s | 9.0 s |
| `heal`: peak | 733 MiB | **648 MiB** |
| … taking in both sides, three runs | 4.2, 2.8, 2.8 s | 3.4, 3.2, 2.9 s |
| … the 1,000 joins | 50, 44, 45 s | 41, 51, 46 s |
| `bench memory`: peak while taking in, and while restoring | 773, 581 MiB | 623, 487 MiB |
| … restoring | 6.3 s | 6.1 s |
| `bench intake`: resolving, hashing, sealing and logging an event | 46 µs | 44 µs |

    roomstate-lab storm --prepared room --residents 10 --newcomers 600 --duration 90 --until verified --patience 10 --set threads=1
    roomstate-lab bench intake memory --scale 1

So the time of merges and of the heal is **the same, within a noise of 15%**. The last seal was the same too. The
storm's processor time also has cheaper gossip and disputes in it (`976fd3c`), and varies: the old build took 9.0 s on a
quieter machine. With 1,500 newcomers, one run at `3f55f39` peaked at 602 MiB in the median and 663 at worst, on a
resident with 1,600 sockets that was also sending histories.

### What did not make the heal faster

Of a resident's 9 s in that storm, disputes took 21%, inserting the backlog 14%, its signatures 6%, inserting all other
events 7%, and choosing parents 3%. The rest is spread over TLS, HTTP/2, gossip and waking threads.

- **Wrong guess: a backlog waits for the tries' branches**, so walk the paths of the next 32 events side by side
  (`3b16807`, removed in `9026f74`). Switched on and off by turns within one run, it took 527 and 617 ms against 520
  and 577. On the second side it seemed to save a quarter, but we think that was the one jump between the sides, which
  fell in the other half. An event costs about 40 µs, of which a fifth is SHA-256.
- **Huge pages** (`GLIBC_TUNABLES=glibc.malloc.hugetlb=1`), in one run: a tenth less time in the heal, for 9 MiB more
  and a restart of 8.8 s against 7.4. That is within the noise, and we left it.
- **Disputes that remember what is vouched for** (`ef1da0e`) still swept the room in their first round, and took 12%.
  Asking first whether the accused answers at all (`3f55f39`) mended that. Both gave way to `976fd3c`'s limit on how far
  back a dispute looks, which needs no extra round.

Still to be had: the index by ID is half empty, every event's edges name the create event, and telling branches apart
walks both sides of an open heal again after each new event.
