# Checking a history in segments

**The problem.** A newcomer without witnesses checks the `history` certificate. For the full room (2,216,895 events) that was 192 MB,
and took 21 s on one core and no less on eight. The targets were 120 MB, 12 s on one core and 5 s on eight.

**The decision.** The certificate leaves out what earlier frames have said, and carries untrusted hints that cut it into segments.
The verifier first reads all events, and then resolves the segments side by side and checks every hint.
**The size is met, at 119 MB. Both times are missed: one core takes 13 to 15 s, and eight took 7 s at best on an overloaded machine.**

    roomstate-lab generate --scale 1 --seed 1 --out room
    roomstate prove room/events.jsonl --keys room/keys.json --after-file heads.json --notes room/notes.jsonl --out cert
    roomstate verify cert --keys room/keys.json --after-file heads.json --threads 1      # or 8

`heads.json` lists the manifest's heads. Old and new took turns on 32 virtual cores **with a load of 74 to 103**, so
eight threads never had eight cores. No run was made on a quiet machine. All gave the same state hash.

| Seconds, in three runs | Wall | Processor | Peak MiB |
|---|---|---|---|
| Before, one thread | 23.1, 23.4, 21.2 | 21.0, 22.1, 20.6 | 330 |
| Now, one thread | 15.9, 15.4, 18.1 | 14.3, 15.0, 13.3: **0.68, 0.68 and 0.65** of before | 375 |
| Before, eight threads | 21.7, 22.1, 22.5 | 20.4, 22.0, 22.4 | 330 |
| Now, eight threads | 9.4, 7.7, 7.0: **0.43, 0.35 and 0.31** of before | 23.3, 20.7, 20.5 | 549 to 565 |
| The same, between the runs on one thread | 8.5, 10.8, 14.0 | 19.1, 19.6, 19.3 | 545 to 549 |

Memory has grown: the thread that computes IDs has a copy of them, and each resolving thread has its own states.

One real join without witnesses was verified after 25 s under that load, making and sending the certificate included. It
was `roomstate join --trial --keys …` over loopback, through a server that had imported the room with its notes.

All other figures here come from a small driver around the same verifier, on the same machine at a load of 20 to 55. There one binary
varied by a third from run to run, so trust the shares of a profile more than the seconds.

## The size

| Format | MB |
|---|---|
| Before | 192.2 |
| Timestamps and depths as differences, both counts of parents in one byte, short codes for the latest power levels and join rules, and the sender as the state key of the membership that the event cites. With 1.6 MB of hints | 127.5 |
| And a number for the server of a sender who has no membership yet | 117.6 |
| And hints for cuts within the heal, 3.3 MB in all | 119.3 |

Of what is left, 4.0 MB are the origin notes. Most of the rest is the content hashes of redacted events, which cannot be
compressed. A display name is shorter than its hash, but sending whole copies would hand out what redactions have
removed, so that was not tried.

**These sizes need every origin's note.** An event that no note covers still takes its signature, 70 bytes more, and the
time to check it. A resident gathers notes only after it has sent a history, so the first newcomers to ask it get a
larger certificate.

## The hints

A segment needs the verdicts of earlier events, and the states after those earlier events that it builds on. A verdict is one bit.
A state is given as its difference from the previous hinted one, at about a byte for each changed entry. Its closure is counted afresh.
[The format](../docs/protocol/certificates.md#hints) has the details.

- **To check a hint is to compute it again and compare.** The verifier diffs its own two states, and the result must be
  the very list that was sent. So a hint has one encoding, and one thread checks exactly what eight do.
- **An event that is claimed to be accepted is judged by its `auth_events` while it is read.** A segment may then run on
  false states, but never on a malformed auth chain.
- **A lie costs no more time than the truth.** Segments are begun in order, and all stop at the first failure.
- **A cut is marked on its event**, not given as a length. Moving a cut across a message changes no hint, so a length
  would have been a byte that anybody could change.
- **Nothing is resolved before the last byte has come.** A sender can therefore no longer make a newcomer resolve events
  that do not lead to its join. The price is that resolving does not overlap with the download.
- **On a server, each check resolves in a pool of its own, and can be stopped.** All first shared rayon's global pool. A
  newcomer checks several contacts' histories at once, and a liar can put costly merges of its own under the join, so it
  could have filled the pool and gone on after its time was up.

**Where to cut.** The 300 merges of the heal take a seventh of the time, in 800 events. My first guess was that an
expensive merge has parents far apart in the certificate. It put no cut of 32 into the heal, where both sides go on
sending. The prover now looks at one event in eight, and asks whether its parents' states lie more than 512 steps apart
in the tree of states. Planning takes 40 to 75 ms.

| Segments | Hints | Cuts left out as too costly |
|---|---|---|
| 24 | 2.3 MB | 2 |
| **32** | 3.3 MB | 2 |
| 48 | 5.6 MB, which misses the size | 0 |

A cut within the heal takes about 440 kB, because the states that it hands on alternate between the two sides. A hint
that named its own base state would avoid that. It is not built: the verifier could no longer follow the hints with one
array.

### The tail that took 3 s

With cuts in the heal, one thread often went on for 3 s after the others had finished. Comparing two states skips the
nodes that they share. The hinted states of one side were equal in content but built separately, so the last 30 merges
of the heal, which compare many parents, took up to 330 ms each.

I guessed wrong twice. Making every hinted state from one pinned state did not help, and neither did dropping the merges
that were kept from the previous segment. What helped was to look up equal nodes whenever a state is counted afresh, as
large writes already did, and to begin each segment with empty arrays. That also took the peak on eight threads from
about 760 MiB to 550.

## One core

The profile was flat: SHA-256 had 9%, and nothing else more than 6%.

| Change | Its part of the profile, before and after |
|---|---|
| The v2.1 walk stops at events that are older than every end. It had only a floor on height, and the busiest user's 14,000 memberships are nearly all higher than the newest power levels. 180 merges took 2 s for that | 7.1% and 4.5%, and most of 4.4% in `memcpy`, which also lost its calls for short lists |
| When ends come or go, the walk forgets only what is newer than they are | Within the heal, 4.2% and 2.8% |
| A merge without power events or a subgraph is one sort and one replay, without the indexes that let a large merge be shifted (`small_merge.rs`) | All merges but the shifted ones: 21% and 15% |
| A redacted copy is not hashed a second time to confirm that it is redacted. Repeated events are found by one sort, not a hash table. The power phase keeps its sort keys | Not measured alone |
| Huge pages (`GLIBC_TUNABLES=glibc.malloc.hugetlb=1`) | 15.2 s against 15.6 on one shared core. Dropped |

All but the redacted copies and the sort serve residents too. The small merge is a second path through what must never
differ, which I had wanted to avoid. It uses the same sort, replay and `apply`. A history with its reuse switched off
never takes it, and the tests compare both with the reference resolver.

## What limits it now

**Reading, which is two fifths of the work and hardly parallel.** Each ID is a hash of earlier ones, so one thread must
unpack every event. Two others file the events and check their authors. Alone, unpacking takes about 2.5 s. Beside the
other two it takes 4 to 5 s: each event is about a dozen cache lines that go to another core and come back, and its
allocations miss the allocator's fast path. Batches of 128, 512, 2,048 and 16,384 events differed by no more than the
noise, with the largest ahead. The next thing to try is for that thread to pass on only the IDs, and for the others to
unpack again without hashing.

On one core the rest is spread thin: the heal 13%, other merges 15%, making and collecting states 9%, fetching ahead 8%,
and the notes and the last hash 6%.
