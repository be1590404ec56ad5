# The check that trusts nobody

**The problem.** A verifier without witnesses must open every ancestor, since any could be a ban. The
targets for the full room (2,216,895 events) are 1/10 of recomputing with origin notes, 1/3 without, 150 bytes
an event and 400 MiB.

**The decision.** The `history` certificate replaces most signatures by one note from each origin, packs its events, and
lets the verifier read ahead. **Size and memory are met. Time is not: it is 1/4.9 and 1/2.5.**
[A later entry](history-in-segments.md) goes on from here.

    roomstate-lab bench certificates --room harbor      # generate --scale 1 --seed 1, room version 12

All runs shared 32 virtual cores with a load of 30 to 180. The bench lets recomputing and the two kinds of certificate take turns
every 4,096 events, so its ratios mean more than its seconds. Taking turns also costs each its cache.

## What "recomputing" is

Not a resident, which also keeps two Merkle tries, seals and a log: that would flatter the certificate. The
baseline parses the JSON, checks each signature singly, resolves with the verifier's own code, and hashes the
last state. So every gain in resolving goes to both sides.

| Run | Recomputing: parse + signatures + resolve | With notes | Plain | Without signatures | Memory |
|---|---|---|---|---|---|
| First (`1c64c82`) | 17.1 + 135 + 40.2 s | 47.1 s, **4.1×** | 84.9 s, 2.3× | 1.23× | 447 MiB |
| `d40fcf0` | 12.7 + 99.6 + 26.3 s | 27.9 s, **5.0×** | 56.0 s, 2.5× | 1.42× | 406 MiB |
| `39f2a10` | 13.4 + 104 + 27.1 s | 29.3 s, **4.9×** | 58.0 s, 2.5× | 1.41× | 393 MiB |
| The same at scale 0.05 | 0.53 + 4.75 + 0.58 s | 0.75 s, **7.8×** | 1.88 s, 3.1× | 1.53× | 34 MiB |

A certificate takes 87 bytes an event with notes, and 157 without. Between the first two rows the subgraph
walk got faster too, which is not this work.

**The gain is the signatures, and nearly nothing else.** Notes remove 104 s, and the packed form most of the
parsing. What is left is resolving, which both sides do. For 10× it would have to fall from 27 s to about 10.

My wrong guess was that hashing IDs would be the floor. Unpacking and hashing were 12% of the first profile.
Most of the rest is waiting for memory: an event takes 7 µs in a room that fits the cache, and 13 µs here.

## What I tried

`roomstate verify --threads 1` on the certificate with notes. The variants of one batch ran at the same time,
from one binary with switches that were never committed. Compare within a batch only; about a second is noise.

| Batch | Variant | CPU seconds | Peak MiB | |
|---|---|---|---|---|
| 1 | As it was | 28.0 | 486 | |
| | Huge pages (`GLIBC_TUNABLES=glibc.malloc.hugetlb=1`) | 27.6 | 496 | no gain |
| 2 | Neither of the two ideas below | 27.7 | 524 | |
| | Read ahead: the parents of the next 64 events | 24.0 | 523 | |
| | And their auth events | 23.3 | 516 | **kept** |
| | That, and collect young nodes only; 1,024 states ready | 28.5 | 473 | too many survive |
| | 1,024 ready, collected every 4,096 | 26.8 | 498 | |
| | 128 ready, every 1,024 | 23.9 | 472 | |
| | 128 ready, every 512 | 22.8 | 465 | **kept** |
| | 32 ready, every 256 | 23.4 | 464 | |
| 3 | 128 ready, without either idea | 27.3 | 501 | |
| | Reading ahead | 23.9 | 501 | |
| | And young nodes only | 23.1 | 465 | |
| 4 | Before all this | 32.3 | 489 | |
| | With the last state hashed in parts (`d40fcf0`) | 29.3 | 412 | **kept** |
| | And no owners of states (`39f2a10`) | 28.2 | 399 | **kept** |
| 5 | Before, and after | 36.6, 24.3 | 491, 394 | an outlier: other pairs gave 10 to 13% |

- **Reading ahead** is something that a certificate allows and plain events do not: parents come as distances,
  so they are known before any ID is. It is only a hint, and the check itself is unchanged.
- **Collecting young nodes** was meant to save time, by reusing memory that is still in the cache. It saved
  little of that, and 36 MiB.
- **The last hash** held a path and a leaf hash for all 624,553 entries. It now sorts four-byte prefixes, and
  hashes 4,096 entries at a time.
- A note's IDs are now fetched before any is hashed. I did not measure that alone.

## Not tried

- **The heal** took about 14% of the time for 800 events. Whenever the ends of the conflicted subgraph change,
  every undecided event is looked at again.
- **A resolver for the verifier alone**, with one mutable state and forks as small overlays. It would avoid
  the persistent arrays, a quarter of the first profile. It is a second implementation of what must never differ.
- **Threads.** With notes, `--threads` does nothing. Unpacking could run beside resolving, for about 12%.
- **Sampling** is no basis: it finds one lie with probability k/n.

A verifier that must be fast uses witnesses, and this check is for when it has none.
