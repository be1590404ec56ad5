# Crossing a gap in a room of 600,000 members

**The problem.** A source's state could have 384 MiB, about 190,000 members. A join also [read it three or four times](attestations.md), and each reading takes Synapse 10 to 18 s for 100,000 members.
Every witness did so, and again whenever 65 users had joined within a gap.

## What was built

| Change | What it spares |
|---|---|
| The search for whole copies and the crossing share one answer | All readings but the first |
| Events that the room has are dropped as the answer streams in | Their memory |
| A joining server takes the events by ID from roomstate residents | The first reading, for every server but the room's first |
| One event in 256 may be fetched singly, eight at once | A reading at each later gap |
| A membership that the source gives redacted is taken as it is | A reading for one redacted join |
| A join's crossing starts no rest | Ten times its length, in which the next gap stayed open |

The design asked for a tenth of the state to be fetched singly. By default Synapse delays a server's requests beyond ten a second, so 60,000 of them would take far longer than one reading. One in 256 is an estimate of where the two meet.

A resident can change an event's signatures without changing its ID. So only a server's first crossing, which checks none, uses residents, and bans and settings from an unnamed one are checked all the same.

## What it costs

`MEMBERS=600000 tools/known-issues/run large-state-is-read-once-for-all-witnesses` uses a hand-written Matrix server, which answers far sooner than Synapse would. This is one run, on a busy machine, with the optimised debug build:

| | Time | Peak memory | Readings of the source's state |
|---|---|---|---|
| The first witness | 44 s | 1,019 MiB | 1 |
| The second | 34 s | 1,021 MiB | 0 |
| A later gap with 80 joins, for both | 9 s | | 0 |

Before the last two changes, the witnesses took 49 and 53 s, the second needed 1,637 MiB, and the later gap stayed open for 498 s. Each room's file has 350 MB. No real Synapse was tried at that size.

## Wrong guesses

- A newcomer was expected to have heard of the other residents by then. It reads the state within a second of its join, so it now asks the room's servers for a sample. A resident that answers 403 has yet to get that join, and is asked again.
- The second witness then read the first one's whole state, in search of a redacted invite, and gave up at 384 MiB after 30 s. No other server's state is read for five minutes after a source's large one.

## Not built

The events wait in memory, and not on disk. And a join still fetches history for up to ten minutes before it crosses, since a large room without a gap deserves its seals.
