# Becoming a resident without being noticed

**The problem.** On machines of one core, each with a resident and three newcomers, fetching and resolving the history
after a join ([stage 3](../docs/protocol/joining.md#stages-2-and-3)) cost about 140 µs an event, and 28 of 130 newcomers
had finished after 17 minutes. Meanwhile the heal took 58 s instead of 27, events took 29 s to spread, and residents
grew to 1,039 MiB. Nobody had profiled it.

**The decision.** A large room catches up in the background, on idle processor time and outside gossip. Its signatures are checked
in batches that give libsodium's verdicts.

Unless said otherwise, figures are single runs with the full room on a shared machine at a load of 10 to 50, where one
binary's time varies by a fifth. Rows of one table ran side by side or in turn. Servers were set up as in
`tools/stage3.sh`, but unpinned.

The first table is of two residents and three newcomers on one core of a quiet machine, with a tenth of the room (seed 5). Three runs
each, in turn. Other work went in between the two commits as well.

| `tools/stage3.sh` | `62526b8` | `01a3a24` |
|---|---|---|
| All three are residents after | 66, 67, 66 s | **45, 47, 44 s** |
| A newcomer's processor time, stage 2 included | 19.5 to 20.1 s | 13.2 to 14.3 s |
| A user's join is acknowledged meanwhile, p50 | 8.8, 8.8, 8.9 ms | 3.7, 3.9, 3.6 ms |
| … p99 | 36, 49, 49 ms | 49, 51, 41 ms: **no better** |

We have not found what sets that p99. It includes the seconds of stage 2, which both commits serve alike.

## Most of the harm was not processor time

We had blamed the priority of its threads. Reading the code found three things that no priority would have cured.
They were fixed together (`398d1d4`), and only the last was measured alone.

- **A newcomer was a dead end in the gossip mesh.** It dialled four partners and accepted links, but relays only what it has resolved,
  which is nothing new for a quarter of an hour. Three servers in four were such dead ends. They also filled residents'
  contacts, where a heal looks for the other side, and were named to later newcomers as sources.
- **It kept asking.** While one pull ran, every other contact was "ahead", and so was asked again after 250 ms, eight at a time.
- **Serving a message recalled the state at it**, to see whether history was hidden just then. That dragged a resident through
  every old state. One newcomer cost its two sources 25 s and took each from 598 to 715 MiB. They now look once whether any
  event ever hid history: 15 s and no growth. A room that has hidden it still pays.

Such a room now catches up *in the background*. It does not gossip, is nobody's contact, reads from one source at a
time, and runs on threads under `SCHED_IDLE`. A thread that wakes takes the core from those at once, which it does not
from one that is merely nice. Only states of 20,000 entries or more count, by the number that stage 1 has proven: on a
machine that is never idle, such work hardly moves.

The serving side keeps its ordinary priority. It needs the room's worker, and an idle thread that held the room would hold
up joins. What is left there is about 7 µs an event, a few milliseconds a chunk, so we did not build a second way to read the
log. Instead a resident has eight places for readers of old history. Every newcomer knows the popular servers, and their
429 sends it elsewhere. A transfer's turn that ended also used to throw away the eight chunks that were already checked.

## Signatures: tables or batches

    cargo run --release -p roomstate-event --example costs      # at 88d727f, which has both

4,000 keys, a third of the events from one and the rest by Zipf's law.

| | µs an event | Memory |
|---|---|---|
| One by one | 42.9 | |
| A table for each key, and one inversion for 1,024 encodings | 23.2 | 25 MB |
| **A strict batch** of 1,024 | **17.7** | |
| … of 128, and of 4,096 | 38.4, 13.6 | |
| A batch that passes more than libsodium does, of 1,024 | 12.9 | |

**Tables** came first, since they are exact by construction: 650 KB for each of eight busy keys, and 8 KB for 2,048 others.
I expected 15 µs. But dalek's public addition takes nine multiplications without vectors, and 60 to 90 of those are half a whole check.

[signatures.md](signatures.md) had ruled **batches** out, because the cofactor lets through signatures that libsodium refuses.
That takes an R or a key with a part of small order, or an R that is oddly encoded. Testing each point costs as much as its
signature. But a part of small order survives in at least half of all subset sums, so 64 random subsets test all the points
together, and buckets make that eight additions a point. If anything is amiss, the chunk is checked one by one.

So the verdicts are libsodium's except with a chance of 2⁻⁶⁴ for each chunk that a key's own holder has crafted, and the subsets
are secret and new each time. We took that over exactness by construction: it is faster, has no state, and helps a heal, where
tables would be cold. Whoever plants an odd key can put a chunk back to the old cost and a little more.

## Hashing every event, or only on demand

    cargo run --release -p roomstate-room --example hashing -- events.jsonl every|on-demand      # at 5b81ab9

| No signatures, no log; the same hash | 2,216,895 events | The last state's hash | Peak |
|---|---|---|---|
| **Both tries at every event** | 96.7 s | at once | 632 MiB |
| Only when asked | 22.7 s | 0.4 s | 382 MiB |

On demand is four times as fast, and loses anyway. A resident signs statements and hands out certificates. Those commit to
the closure, whose leaves hold seals, and a seal covers both roots of every ancestor. So the first demand is for everything.
Seals taken from a peer would be vouched for unseen. Seals without roots would leave a dispute nothing to bisect. One could
check the join's hash after the cheap pass and seal afterwards, but the server would be a resident later, not sooner. Whoever wants
only that check has the `history` basis, which is this row.

## What did not make inserting faster

The first million events, side by side:

| | Inserting |
|---|---|
| As it is | 35.6 s |
| Fetching ahead, for 32 events at once, all that they will read of both tries | 36.1 s |
| Keeping the tries of 64 states, not 1,024, so that freed branches are still in the cache | 33.8 s |
| Huge pages, on the whole room | 88.1 s against 90.8 |

None was kept. The profile is flat: SHA-256 has a fifth, and nothing else a twentieth. Comparing arrays by bit masks, with the
children fetched together, cut that from 15% to 11% of [a hostile heal](heal-memory.md), which took no less time.

## Memory

A new resident held 808 MiB, and the same room 600 after a restart. Counting the columns explained none of the difference:
it was holes in glibc's heaps.

| Three newcomers side by side, still with the tables | Peak | Processor time |
|---|---|---|
| As it was | 808 MiB | 174 s |
| **`MALLOC_MMAP_THRESHOLD_`** | **659 MiB** | 176 s |
| That, and one arena | 635 MiB | 192 s |

Only the systemd unit had set that. `serve` and `join` now start themselves again with it, since `mallopt` would be unsafe code.
One arena would also have idle threads hold the lock that all others need. We did not try another allocator: glibc grows a column
of 100 MiB by remapping it, where others may copy.

`heal` with the threshold, once as it is, and once with servers that merge no half backlogs, as ours do not:

| | Hostile: time, peak | Ours: time, peak |
|---|---|---|
| Before | 48 s (run apart), 753 MiB | 2.6 s, 629 MiB |
| Fewer spare tries, kept merges and young array nodes (`9f04e1f`) | 67 s, 702 MiB | 2.5 s, 618 MiB |
| That, and no hash kept below eight leaves | 86 s, 669 MiB | 2.9 s, 591 MiB |

**The second row was a mistake.** It looked free for our own servers. The next storm on 100 machines collapsed after the heal,
with every room's worker in large merges. We do not know how much of that was this change, but a heal has no time to
trade, and the two budgets went back. The arrays' share stayed, and so did places in the log at 2.5 bytes in place of 8.
The hostile heal now peaks at 742 MiB, which still misses the target.

## The restart

Building the first tries by 8,000 updates made and freed their tops each time, and restoring fetched the IDs of auth events that
it never read. Without both, restoring up to the first hash takes 5.1 to 5.2 s against 5.8 to 6.2, in three runs by turns.
A server needs about half a second more, so **5 s is still missed**. The rest is cache misses and page faults, thinly spread.

## A second look

About a third of stage 3 was still signatures, and the rest is the flat profile above. A room in the background now
takes four chunks as one batch, which the table above puts at 13.6 µs against 17.7. They are still asked for in four
requests, so a source is held no longer. A heal keeps its single chunks, whose first must not wait. Copying a chunk's
keys cost a map node of 2.5 KB for each server, which is gone too, and [stage 2's](stage-2.md) faster hashing of member
events helps here as well.

| Processor time of a newcomer, stage 2 included | `f823932` | `077e470` |
|---|---|---|
| The full room, side by side on a core each, and then swapped | 151, 162 s | 134, 150 s |
| … peak memory | 629, 631 MiB | 599, 598 MiB |
| `tools/stage3.sh` at a twentieth of the room, in turn | 7.3, 8.0 s | 6.6, 6.1 s |
| … a user's join is acknowledged meanwhile, p99 | 16, 16 ms | 17, 20 ms |

That is a tenth at full size. We saw no larger gain that keeps every check and the seals as they are. Not tried: dalek's backend
for AVX-512, which only some machines have, and which needs a flag on the whole build.
