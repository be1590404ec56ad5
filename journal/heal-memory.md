# What a live heal costs one resident

**The problem.** On one-core machines a resident of the full room began at about 600 MiB and reached 1,000 to
1,100 MiB during a heal, against a target of 700. Large merges took 100 to 400 ms each.

**Result.** The peak in a simulation fell from 983 to 781 MiB, or 752 with one setting of glibc's. That still misses
the target. The time is unchanged.

## Reproducing it

The export of a real resident turned out to end before the heal. So `crates/store/examples/heal.rs` (`55609d8`)
restores the full room, takes in both sides, and makes 1,000 joins as 100 servers would that merge every head they have:

    cargo run --release -p roomstate-store --example heal -- DIR/common/rooms/*.db DIR/side0.jsonl DIR/side1.jsonl 2 1

A first version, in which servers got the other side all at once and lagged half as much, was cheap: 1.8 s and
662 MiB. With servers that also merge **half a backlog**, it took about a minute. Each such merge is a new conflict of
40,000 to 81,000 events, and reuse has little to offer. Our servers no longer make those, but any server can.

## What was tried

Seed 2, one run each, on a machine at a load of 30 to 40. Times are only comparable within a few percent. The last
seal was the same in every row. "Threshold" is `MALLOC_MMAP_THRESHOLD_=262144`.

| | Time | Median join | Peak, MiB | With the threshold |
|---|---|---|---|---|
| Before, jobs on 8 threads by turns | 69 s | 0.8 ms | 983 | |
| Before, on one thread | 57, 60 s | 0.5 ms | 869 | 828 |
| **Large writes share equal nodes** (`f5f23f7`) | 57 s | 0.5 ms | **781** | **752** |
| That, and a changed end re-examines only events that could be above it | 55 s | 0.5 ms | 777 | 752 |
| That, and 170,000 events in kept merges instead of 400,000 | 65 s | 1.2 ms | | 724 |
| That, and no shifts of over a quarter of the conflict | 86 s | 2.2 ms | 761 | |
| That, and parents paired by strands (`cb1a021`) | 88 s | 20 ms | 754 | 728 |

- **Threads.** A room's jobs ran on any thread of a pool, and glibc keeps what is freed in an arena for each thread.
  The worker of a room of 100,000 events now waits a second for the next job before it leaves. The gain is that of
  the first two rows. It was not measured in a real server.
- **Sharing.** Merges reach nearly the same state by different ways, and each wrote its own copy of the arrays.
  Writes of 64 changes or more now look for an equal node first. All arrays then take 37 MiB.
- **Wrong guess: merges evict each other.** Five or six large ones fit. Keeping fewer saves 28 MiB and costs a seventh
  more time, which a heal has less of.
- **Wrong guess: the ends of the subgraph.** The gain was within the noise, so that code went again.
- **Wrong guess: twenty parents are two or three strands**, so compare one of each. Comparing arrays was 28% of the
  profile. But grouping compares every pair for every kept merge, and small shifts paid for that.
- **Tries of dead strands** do fill their budget, with about 6.3 million branches. With a quarter less for each event
  and key, as few as 4 states stayed committed, and the run had not ended after 120 s.

## What is left

Besides the arrays, the growth is kept merges (up to 60 MiB by calculation), spare tries, and the merges' lists of
changes, which are never freed. A server that sends merges of ever new halves still costs every resident about 0.2 s each.
