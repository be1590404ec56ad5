# Reading a file of events

**The problem.** An event's ID depends on the room version, and only the create event tells that. It may be on the last
line, or absent, among events of other rooms or beside another create event with the same room ID. The answer must not depend on
the order of the lines, and the largest room is 1.6 GB of JSON that must be resolved in 700 MiB.

**The decision.** The file is read twice. A quick first pass finds the room and its create event, and the second resolves it while
other threads check signatures.

## Two passes

Taking the first create event that comes would depend on order, and holding lines until it comes would take the
whole file. So the file is skimmed once (standard input is copied to a scratch file first) and then read in full.

- The room is the room ID that most events have. Repeats count once, by their `hashes`. Signatures are not checked
  for this vote, so enough junk can outvote a room; `--create` settles it.
- If that room has not exactly one good create event, another pass counts citations in `auth_events`. The most cited
  create event wins. If there is none, the most cited absent event is named as missing.
- Without a create event, versions 10 and 11 are told apart line by line, by which redaction the signature fits.

Workers parse and check signatures in chunks of 128 KiB, at most two chunks a worker ahead of the one thread that
resolves. Results are taken in order, so bad lines are reported in order. On a room of a twentieth the size,
`--all --json` gave the same bytes with 1, 8 and 32 threads, in 66, 70 and 84 MiB.

## Memory

The generated room at full size (version 12, seed 1, 2,216,895 events):

    roomstate resolve events.jsonl --keys keys.json --threads 8
    tac events.jsonl | roomstate resolve - --keys keys.json --threads 8

Peak resident memory. The room's own code changed between rows too, so only neighbours that say so are comparable.
Every run gave the same heads and state hash.

| MiB | In order | Backwards |
|---|---|---|
| At first (`6041f94`) | 775 | 918 |
| The scratch log's removed records in a bitmap, not a hash set | 771 | 953 |
| The table of waiting events shrinks as it empties | 785 | 826 |
| Faster merges in the room (`aaeb111`) | 809 | 801 |
| The same with `MALLOC_MMAP_THRESHOLD_=262144` | 704 | |
| The same with mimalloc instead (not kept) | 734 | |
| The same with glibc, and the skim's fingerprints in a `BTreeSet` | 727 | 792 |
| **That, and a smaller trie (`288679b`)** | **644** | **690** |

- **Backwards**, the 2.2 million slots of waiting events stayed until the last was resolved, beside the full history.
  The table is now rebuilt whenever half of it is free.
- **The bitmap** is 14 MB instead of 38 by calculation, yet the peak rose. Probably the allocator hid the effect (next point).
- **A set that was long freed cost 80 MiB.** The skim's hash set was dropped before resolving began, so I did not
  suspect it. But when glibc frees a mapped block, it serves all blocks up to that size from its heap from then on,
  and each of the room's columns left holes there as it doubled. Pinning the threshold showed this. Doing so in
  the program needs `unsafe`, and mimalloc did no better than a set made of small nodes. The waiting table's large
  blocks probably do the same, which would explain the rest of the gap backwards.

`--all` sorts every event by height. At `aaeb111` that raised the peak by about 45 MiB.

## Time

The last row took 168 s in order and 187 s backwards, for 227 and 243 CPU-seconds, with a load average near 90 on
32 cores. The fastest runs, at a load of 44, took 114 and 132 s. None was on a quiet machine. The resolving thread
sets the pace: backwards, the skim and all signatures were done after 25 s.
