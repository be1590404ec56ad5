# The storm with members

**The problem.** The storm ended for a newcomer when its join was verified, so it did not show whether the user could talk.

**The decision.** Each newcomer's user now sends a message at once, and must be shown everybody else's. Each reader keeps a count
and a sum of hashes, so that every delivery is checked. The first runs found three faults in the server: a member that became a
resident lost events from its timeline, a paused witness still held up some joins, and a slow disk made a heal take a minute.
[The guide](../docs/contributors/storm.md) says how to run it.

## Checking nine million deliveries

With 3,000 newcomers, each message has 3,000 readers. Writing down every receipt would take gigabytes, and a sample would miss a
rare loss. So each reader keeps one digit for each message, which says how often it was shown, and one sum of hashes over each
message's ID, text and state hash. The report works out the same sum from the offline resolution. Only 300 messages are timed.

That paid off in the third run, with 100 newcomers: one timeline lacked two messages. Its server had become a resident two seconds
after the heal. The handover dropped the gap that the member was still filling, and listed at most 1,024 of the events that the
room was ahead by, without saying `limited`. It now lists both, up to the size of the largest gap, and says so beyond that.

## The first run on machines

It had 96 machines with a resident each, the full room, and 1,000 newcomers in 200 s, on seed 1, without the one-way cut. It ran
before all the changes in this entry. Nothing was wrong, lost or undelivered, but 76 newcomers had not become residents by its end.

| | p50 | p99 | Target for the p99 |
|---|---|---|---|
| Verified join, of 877 in reach | 287 ms | **1,613 ms** | 1,000 |
| … in the 30 s after the heal | 336 ms | 959 ms | 1,500 |
| First message | 405 ms | **1,910 ms** | 1,500 |
| A message reaches 99% | 3.7 s | **38.7 s** | 2 |
| A resident has merged both sides | 8.3 s | **62.1 s** | 10 |

We had expected the tail at the heal. It was elsewhere.

**The five slowest joins, of 2.7 to 13 s, waited for a paused witness.** Each had exactly two other witnesses in reach. Residents
had kept the popular witness's signature, as they should. But they offered it only with enough other *kept* signatures on the same
parents, and nobody had named those two witnesses before the pause. A witness that is up needs no kept signature: it can sign the
old parents when it is asked. So a resident now also offers parents that only the silent witnesses have signed.

**The four slowest residents all had slow disks.** Their fsyncs took 27 to 44 ms longer, and they merged after 22 to 62 s. A pull held
the room for 10 ms at a time, and each slice ended in a commit of two fsyncs. A slice now lasts as long as the last commit did,
since a join waits that long anyway. With one resident in 87 deciding the 99%, these four are also most of the 38.7 s.

Each was then reproduced on one machine, with a schedule of a few servers. These are single runs of a debug build on a busy machine.

| `storm --schedule docs/results/schedules/…` | Before | After |
|---|---|---|
| `paused-witness.json --room-scale 0.001 --until verified`: the join that needs the paused witness | 11,556 ms | 1,318 ms |
| `slow-disk.json --room-scale 0.2`: the slow resident has merged | 6.0 s | 2.0 s |
| … and the slowest of the other three | 2.0 s | 1.5 s |

The first is still over a second. The kept signature is sought only in the second round of templates.

**Not explained:** from 120 to 140 s nearly every resident lagged by several seconds, and users' joins took up to 7 s. One attacker
made batches of 200 events at 115 and 130 s, and the most popular resident came back at 120 s. We suspect a series of large
merges, but that run kept no logs. **Not fixed:** a first message waits 600 ms and a new connection when its contact dies just after
the join, and a member whose feeder withholds takes 5 s to notice. With a tenth of the residents lying, the latter alone keeps
delivery from its target: in four runs of 100 newcomers on one machine, its p99 was 5.1 to 8.1 s.

## Two changes that rest on an overloaded run

A run of the full room on one overloaded machine collapsed: each resident got about an eighth of a core. Its times mean nothing, but
its log of slow jobs shows where work piles up once a heal is late. Of 552 slow jobs with a large merge, 321 were witnesses'
answers and 92 were feeders' choices of heads. A further 423 slow jobs were pages for members.

- **A witness gives large merges for feeds a quarter of its time.** Every feeder may ask about a merge of its own each
  second, and two witnesses are in nearly every list. We first meant to let feeds merge later, but the members of a
  quiet room depend on that merge.
- **A member fills a gap at 1 MiB a second, and not from its contact.** It used to ask the resident that had answered last, which
  was the contact of its join. One resident is the first contact of a third of all newcomers.

Neither has been measured against the code without it.

## A mistake

The storm's liars should cheat members too, so we first taught that to every liar of the lab. Some tests have a liar as the only
resident that can feed a member with two honest witnesses, and one of them then took over a minute. It is now an option of its own.
