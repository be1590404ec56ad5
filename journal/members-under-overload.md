# Members under overload

**The problem.** On [96 full machines](large-storms.md), members were stale on and off for minutes after the heal. Any fresh proof reset both of a member's back-offs,
so each kept trying second feeds and asking its witnesses for residents.

## What the logs show

These counts are from the logs of 500 random servers, 448 of them members, in one storm of 4,000 servers at `c6ed40c2`. Its 96 machines had four cores each, where the earlier ones had two.

- **We guessed that 512 unmerged events make a feed lag. They do not by themselves.** For 50 s nearly every round named 512, and none of the 16,900 updates in that time was stale.
  The heal's stale updates fell within 30 s, while the residents were merging. So the minutes of lag probably came from the full machines.
- In the heal's worst 10 s these members opened 612 feeds, and put 608 questions to witnesses about residents.
- They took 39,700 pages of gaps, or 89 each, and each page is a question to `threshold` witnesses. **Only 15% were empty**, as when an event cites an old parent.
  29% were from before the join, and 34% were recent pages of 100 events or more.
- Members refused updates 1,095 times, for 0.9 s in the median, 6.2 s at p97 and 17 s at worst. The longest were in the heal. The log does not say which rule refused them.

## A change that was left out

With `c6aefc72`, the back-offs start anew only after 10 calm seconds, and each recovery puts the next question to the witnesses off. In the follower's test, where witnesses sign for one second in seven,
a member then asks them nothing. It has not been measured in a storm.

It was left out, since a hostile feeder gains by it. A feeder which has stalled several times may be left up to 10 s after its next stall, and not after 1.8. The member still says after 5 s that it is stale.

## Faults in filling gaps

On 500 machines one member lacked 69 messages at the end. Its logs are gone, and the storm did not record `has_gap`, so **we do not know which of these it was**, if any.
The first three have tests on real servers in `member_gaps.rs`, which all fail at `de0c3db4`. The fourth was found by reading.

| Fault | Change |
|---|---|
| **A silent loss.** A frame brings an event from the midst of an open gap. Its parents go to the gap's other part, whose newer heads lead to them, so they are dropped. The first part stops at that event, since the timeline has it | Only the heads from before all open gaps settle a link. The later part hands such links to the earlier, and inherits its heads when that ends |
| Pages that repeat known events counted against the limit of 40,000, so 75 padded pages emptied a timeline. Honest pages repeat too while a gap stays open | Only new events count, and the count starts anew once all earlier links are settled |
| One backdated event put all newer ones behind it at a backlog's pace of 20 s a page. `has_gap` was true meanwhile | No rest after a page whose oldest event is dated after the join. Dates decide only the pace |
| A page begins at its newest link, so a feed that adds one during each page starved the others | Links that a page has passed over go first |

The third test failed once in ten runs for a fifth fault: an answer read its events first and `has_gap` afterwards, so it could lack a page and deny the gap. It now reports a gap at either moment.

We first wanted to move a gap's heads forward as its older links are done, which would end the repeats. Working that out showed the first fault, which it would have made common.

## Why there are so many gaps

One standard storm, seed 5123 at `de0c3db4`, had 155 members. They took 1,444 pages and put 6,791 questions.

| Pages | Cause |
|---|---|
| 658 with events from before the join | The heal's backlog is 45 pages for each member, 20 s apart. **That is why the questions go on after the last event**, for a quarter of an hour |
| 97 large recent ones | The other side's events since the join |
| 216 small recent ones | In those that we read, events beside the member's own join, which a frame may not bring |
| 473 empty ones | Parents from before the join, often those of the page just before |

The question about a page now also covers the links that it leaves, which spares that last page and its question. A witness took 0.9 ms for an answer in the median, and 66 ms at p99.
It now walks only down to the oldest event in question if that is near, and answers after joins.

## The tails of that storm

| Tail | Cause | Change |
|---|---|---|
| Messages of 23 s | Their senders had no quorum until a paused witness woke | None is possible |
| A first update after 2.4 s | In the partition, a feeder tried a new member's witnesses one or two at a time, 450 ms each | After one hedge it asks all that it has never tried |
| A first update after 2 to 4 s | The first feeder, a random one, was cut off or lied | None. The join's sender is in reach, but is mostly a popular witness |
| A message reaches 99% after 0.85 s in the median | One member was the last of the settled ones for 53 messages. It had a far feeder and a slow disk, and each update took it 0.1 s | None |
| The two slowest joins, 1.1 and 1.2 s, and first messages, 1.8 s | Slow disks. Four commits of two fsyncs stand in a join's way, where two are needed. By reading, the others save learnt keys, which any transaction does, even one that only reads | None, since it changes when keys are durable |

## What the changes gained

    roomstate-lab storm --room-scale 0.02 --residents 12 --newcomers 60 --until verified --duration 90 --patience 30 --seed 5124

Old and new ran side by side, twice, on a busy machine. The new one was a development build, and no change was measured by itself. **These runs are too noisy to show a gain in time.**

| | `de0c3db4` | With these changes |
|---|---|---|
| Pages | 391, 274 | 449, 221 |
| … empty ones | 112, 179 | 51, 120 |
| Questions about ancestry | 1615, 1299 | 2087, 1165 |
| A message reaches 99%, p50 in s | 0.72, 0.58 | 0.61, 0.64 |
| … p99 outside the heal | 3.39, 2.90 | 4.78, 2.88 |
| First message, p99 | 1.67, 1.46 | 3.19, 1.38 |
| Verified join, p99 | 0.99, 0.94 | 1.13, 0.94 |
| Wrong, lost, undelivered | 0, 0 | 0, 0 |

In the first new run, 150 large pages fell within ten seconds. We did not find out why.

A standard storm of the new code at a load of 190 failed its checks: the last merge took 232 s, and seven joins were unfinished. Nothing was wrong or lost, and all timelines were whole after 99 s.
Its members took 2,426 large recent pages. A page is as large as it can be, however few of its events the member lacks, and that is still so.

## Considered for the questions about gaps, and not built

| Option | Why not |
|---|---|
| Tell from a record's `height` that an event cannot precede the gap | That height is along `auth_events`, and says nothing of `prev_events`. An event's `depth` is its sender's word. |
| Confirm empty pages late, and many at once | It saves 15% at most, and lets a lying feeder hold a message back for as long. |
| Witnesses sign where a gap ends, once for each feeder | This alone makes the load follow the feeders. It needs a new signed statement, and a gap that stays open has each member's own old heads, which no feeder's question covers. |
| Witnesses list the events at which a gap meets older history, once for each gap | A backlog would take one question in place of 45, on the same trust. It needs a new answer, and the old one beside it for long lists. We would build this next. |

## Looking for the loss on one machine

Three storms with `--until verified --duration 90` were pinned to four cores of a machine with a load of 40 to 110, on development builds.

| Residents | Newcomers | `--room-scale` | Seed | Messages lacking at the end | Slowest message |
|---|---|---|---|---|---|
| 24 | 200 | 0.02 | 1 | 0 | 91 s |
| 16 | 130, a quarter on default settings | 0.1 | 3 | 0 | 47 s at p99 |
| 24 | 400 | 0.1 | 2 | 29,184 | never |

The last run shows nothing about members. The storm's proxies ran out of descriptors and dropped 9,775 connections, and the last resident merged after 240 seconds. No run had a wrong answer or a lost event.
So delay under overload repeats, and a lasting loss did not. The scenario `members-keep-up-with-a-heal-on-too-few-cores` is a small such storm.

## Bans that a long partition lost

In one run of the full room, all 139 bans of a partition lost the merge. We repeated that at a small scale, and had Synapse judge the export through `tools/synapse/judge.py`.

| Events | The moderators' promotion | Bans kept by roomstate | By Synapse |
|---|---|---|---|
| 2,366 | wins | 139 | 139 |
| 11,253 | wins | 139 | 139 |
| 2,367 | loses to later power levels that do not descend from it | 0 | 0 |

The states had the same sizes too. So a promotion that loses takes its bans along in Matrix's own resolution. The full room's run itself was not judged.
