# The whole state in half the time

**The problem.** On 100 machines of one core, fetching the whole state after a join
([stage 2](../docs/protocol/joining.md#stages-2-and-3)) took 14.5 s in the median and 34 s at p99, against a target
of 30. In that run's rows (`docs/results/100-to-residents/joins.jsonl` at `3faad224`), a newcomer that was alone on its machine
mostly took 8 to 15 s. The slowest shared their machine with another, or fell into the heal. So the newcomer's processor
time came first.

**The decision.** The newcomer writes chunks to a plain file and checks them on one thread, and a resident repacks only the
entries that have changed. That halves the time.

The table is of the full room, with 608,126 entries, eight residents on loopback, and three newcomers on one core. It
has two runs of three waves, both commits side by side and then with their cores swapped, on a shared machine at a load
of 30 to 65.

| `tools/stage2.sh` | `f823932` | `077e470` |
|---|---|---|
| All three have the whole state after | 11.2, 12.6, 14.7, 13.3, 16.1, 11.0 s | **5.8, 5.6, 8.0, 6.0, 6.6, 6.5 s** |
| Their processor time together | 10.9 to 16.0 s | 5.7 to 8.0 s |
| The residents' together, in the first wave | 11.7, 13.1 s | 10.0, 11.3 s |
| … in later waves, with three ranges in four changed | 14.0, 13.4, 10.7, 8.5 s | 7.2, 7.4, 8.0, 6.8 s |
| Stage 1 of others on that core, median and worst of 30 | 18, 43 ms | 13, 23 ms |

The changes went in together, and we did not measure them one by one. The bytes are the same 98 MB, which take four seconds at
200 Mbit/s, so on a core like this one the link is now the limit.

## The newcomer

`perf record` put only a sixth of the time in SHA-256, which is the work that has to be done. A third was in the kernel.

- **The chunks were blobs in SQLite**, with a checksum, a journal and a commit twice a second, during which no request
  went out. But a chunk is checked against the state's hash whenever it is read, which is better than any checksum. They
  now go into a plain file, which ends before the first chunk that fails. It is still synced before the stage is
  reported.
- **Each chunk had a thread of its own**, to run at nice 10, "a tenth of a busy core". With 32 chunks waiting, those
  weigh as much as three ordinary threads. Now one thread checks them all. It has nice 5, a quarter: with a tenth, a
  resident that merges a heal on the same core would hold it up for longer than the target allows. That is arithmetic,
  and we did not measure it.
- **A member's content was scanned five times**, and its event written out twice as JSON, whole and redacted. Nearly all
  contents are a membership and a profile without escapes. One short pattern now recognises those as canonical and knows
  what redaction leaves. The second JSON is the first with the content shortened, and the two hashes share their first
  blocks.
- Smaller things: a table of pairs for a hash's base64, a table of hashes that is not rebuilt as it grows, and counting
  a chunk's events without keeping them.

SHA-256 is now 27%, and nothing else over 6%.

**A wrong turn.** The first measurement showed next to no gain. To build faster we had set `lto = "off"`, which also stops
inlining within a crate, and had held that against an ordinary release build.

## The resident

A resident reads one page of 8 KiB for each entry, about 7 µs, and [that has resisted tuning](race.md). So it has to read fewer.

**Packed ranges were kept by their hash.** A range has 600 entries, and users join at eleven a second, so after two
minutes three in four had changed, and were read again in full for one new entry. They are now kept by their place, with
their events' positions. A changed range is unpacked without hashing, and only what is new in it comes from the log.
Ranges that are asked for again get a second chance, so the far ones go first.

**Sixteen sources, not eight**, with the same 32 requests in flight. A resident keeps about a fifth of the state, around
the hash of its name. With more sources to choose from, more ranges have one that keeps them. In a throwaway model (200
residents, 600 newcomers, random sources with round trips of 25 to 230 ms), 40% of ranges came from the log instead of
65%. **That is not measured on servers**: the script has only eight residents.

Not built: fewer bytes. Each entry cites a parent and two or three auth events, whose IDs are needed to compute its own,
and do not compress. Redacted copies would spare a hash, but lose the names. Larger chunks would share more IDs, and
hold the room for longer.
