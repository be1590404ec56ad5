# Making the resolver fast: it waits for memory, not for SHA-256

**The problem.** The first run in the full room (`b30e372`) missed four kinds of target: taking in events, the first merge of a
partition, memory and the restart.

**The decision.** The profile showed cache misses, and not hashing. So the tries now read in passes that overlap, a merged trie
reuses its parents' subtrees, and two bits for each event prune the walk for the conflicted subgraph.
The results (`results/performance.md` at `2b2e0e85`) have the figures from a quiet machine, before and after.

The figures for single steps below come from `perf` and a throwaway driver, which restored the first 2 million events of
the full room and then inserted the rest. That machine was overloaded (load 30 to 50 on 32 cores), and the same
binary took 33 to 67 µs an event. So trust the shares of a profile and the memory more than the times.

## The tries

I expected hashing to dominate: an event rewrites about 60 branches. But `sha256::compress` had 6% of the intake
profile, and making, adding, releasing and walking branches had 28%. Those were cache misses, one after another.

| Tried | Result |
|---|---|
| Huge pages (`GLIBC_TUNABLES=glibc.malloc.hugetlb=1`) | 60 µs an event against 64: within the noise. I did not confirm that the kernel granted them. Dropped |
| Passes of independent reads: walk all paths side by side, make the branches, fetch every sibling, hash last. Hashes apart from children (`190f1a1`) | 64 → 56 µs |
| The same commit: SHA-256 padded by hand, and hints for the subgraph (below) | 56 → 32 µs |
| Fetching the free slots before writing to them (`288679b`) | Making branches: 16% → 8% of the profile |

Rust has no safe prefetch, so these passes are plain reads into `black_box`. No hash definition changed.

**A merged trie is mostly its parents' subtrees.** The heal's changes are sparse, so below depth 15 nearly every
subtree was touched by one side alone. `View::blend` takes such subtrees from the side that has them and hashes
only where both sides changed (`aaeb111`). Hashing the cold merge fell from about 200 ms to 65. It does nothing
for a fork of two, whose parents' tries have never been built.

**Memory against hashing.** Two branches in three have at most three leaves. Since `288679b` they keep no hash
(`aaeb111` is the version that does). The restored room shrank from 566 to 500 MiB at 2 million events. The cold
merge's hashing rose from about 70 ms to 90, and every update rehashes a few leaves more. Memory was the harder
limit, so this stayed. Compressing chains of only children was not built: on paper it saves less.

## The conflicted subgraph

The 300 competing merges of the heal took 9 to 11 s, half of it in the v2.1 walk. One old membership that someone
else had cited sets a low floor. The walk then went down every busy user's whole chain and all 2,000 power
levels, and found nothing.

Two bits for each event prune it: whether the event lies under any power levels, join rules or create event, and
whether its auth chain involves another user. The heal fell to 3.0 s. My first version had only the first bit. It
helped the small merges and did nothing for the heal (10.7 s), where the walk is in the users' own chains.

Still open:

- When the set of ends changes, all answers of the walk are forgotten. About 40 of the 300 merges pay 25 ms for
  that. Looking again at fewer events (`aaeb111`) gained nothing that I could see: the cost is in the walk.
- A new winner among the power levels replays everything (60 ms), and a new kick the power phase (4 ms).

Of six mutations of the pruning and blending, the tests first caught five. None caught leaving out the floor of an
event's own key in `Subgraph::may_lead`, and without it the state is wrong. That takes an event which cites a rename
from another fork. `certificate/tests/certificates/subgraph.rs` has such a room, and random ones like it. They catch the
removal of each of the three clauses, and of the verifier's use of the listed citers. With `ROOMSTATE_SOAK=100`, the room
and its certificates agreed with the reference at every merge of 30,000 rooms, with 17,375 lists of citers among them.

## The restart

| Step (`45d61f9`) | At 2 million events |
|---|---|
| The first state was reached by following 2 million changes through hash maps. One sweep over dense arrays now counts the closure whenever the way is long | 1.1 → 0.1 s, and 66 MiB off the peak |
| Hash tables grew by reading their keys in random order, and each event looked up its own ID and sender. Now the ID index is built once, and the sender comes from the entry that it replaces | about 5.0 → 4.3 s |
| Not fetching the IDs of `auth_events`, which the rules never read | 3% of the profile. Not worth a second way to unpack; dropped |

What is left is spread thin: SHA-256 12%, unpacking and reading JSON about 25%, the rest cache misses and page
faults. Going much below means storing the columns or the tries instead of rebuilding them, and the room already
takes 707 MiB of its 1 GiB of disk.

## The peak that came back

Taking the room in peaked at 662 to 679 MiB at `dc2ab10`, and at 740 at `9cbaeaf`. I blamed the new generational
collection of arrays and made it run three times as often: 756 and 726 MiB, so that guess was wrong and the change
was dropped. The same build took 682 MiB with `MALLOC_MMAP_THRESHOLD_=262144`, and the old binary 704 without.
Without the setting, 133 MiB lay in the `brk` heap. This is the effect that [import.md](import.md) describes.
Columns that grow in fixed blocks instead of doubling should end it. That is not built.
