# The store: SQLite or redb, and how many files

**The problem.** A room keeps about 290 bytes an event on disk, and reads them back at random while it proves
things. The full room has 2.2 million of them, has to fit in 1 GiB, and has to be served 5 s after a restart.
Four servers share one core, so the store may not take much memory either.

**The decision.** Each room is one SQLite file, with checksums of our own. We built the same log on redb too, and it was slower to
commit and to open.

Commit `18b5a6a` holds both engines, each with a 2 MiB cache and a CRC-32 on every record:

    cargo run --release -p roomstate-store --example compare -- sqlite|redb FILE write|read

2.2 million records of 240 to 320 bytes, one in 200 of 2 KiB. The writer exits without closing, as a crash
would. ext4 on a virtual disk, the file in the page cache; two read runs, both given.

| | SQLite 3.55 (WAL, 8 KiB pages) | redb 5.0 |
|---|---|---|
| File length / blocks in use | **653 / 654 MiB** | 1,088 / 684 MiB |
| Append, 1,000 a commit | **1.6 µs** | 2.5 µs |
| Append, 32 a commit | **5.9 µs** | 13.6 µs |
| Append, one a commit | **127 µs** | 232 µs |
| Open after a crash | **0.007 s** | 0.56 s |
| Full scan | **0.40, 0.41 s** | 0.48, 0.52 s |
| Random read | 4.0, 4.1 µs | **3.4, 3.7 µs** |
| Peak memory | 6.6 MiB | **5.8 MiB** |

**Why SQLite.** It commits twice as fast, does not read the whole file after a crash, and its file is 7%
longer than the data. redb's file is sparse and passes 1 GiB, which counts as soon as someone copies it.
redb's quick-repair mode would shorten the open at some cost to each commit; that was not measured.
The price is a C compiler and about a minute of the first build.

**Grouping matters more than the engine.** A commit costs as much as 80 appends, so a room's worker runs every
job that is waiting, commits once, and only then lets the answers go.

**One file a room**, and one for the server's own records. SQLite has one writer a file, so with a shared
file a room in a long resolution would hold up every other room's acknowledgements. A damaged room can also be
set aside with a rename. It costs two file descriptors a room, and rooms do not share an fsync.

**Checksums are ours.** SQLite has none outside its WAL. Each value carries a CRC-32 that is seeded with its
place. A CRC cannot notice a row that has vanished (one bit of a page's cell count does that), so each commit also
stores the number of records, and a scan checks it. `crates/store/tests/logs.rs` flips bits in every page header
and throughout a file. A flipped bit in the WAL went unnoticed at first, because SQLite takes it for a torn
tail. [known-losses.md](known-losses.md) says how that was closed.
