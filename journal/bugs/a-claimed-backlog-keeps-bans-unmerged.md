# A moderator and members that claimed a backlog kept a ban out of new events for two minutes

**How it showed.** In a large room a moderator banned 21 users a second on a far branch, while three members listed events that do not exist and answered slowly.
The server's own events lacked the first ban for 120 seconds, where 30 are promised. Without those members it took one second. The bans were obeyed meanwhile.

**Cause.** A backlog with more than 20 restrictions outranked every deadline, so that slow residents would not [each merge their own half of it](../heal-in-slices.md).
A claimed backlog looks like one that is arriving slowly, and a true one broke the promise just the same.

**Fix.** That exception is gone. What keeps such merges few was there already, for backlogs with fewer restrictions. Each resident draws its own deadline between 18 and 24 seconds,
moves to another's merge if it can, and otherwise has one dummy event merge all that it holds.

**Test.** `every_ban_of_an_endless_backlog_is_merged_in_time_and_by_few_merges` in `crates/protocol/src/parents/tests.rs`.

**Cost.** Where a backlog with many bans takes more than 18 seconds, each resident may merge a part of it once in that time, and all others have to work those merges out. On overloaded machines
[that once made the storm collapse](../merges-beside-the-room.md), when backlogs took 22 to 60 seconds. They have since taken 6 to 19. The storm has not been run on separate machines with this change.

The model shows where that begins. Each row is one run of `roomstate-lab scale --residents 100 --newcomers 300 --duration 400 --conflicts N`, before and after. The storm has 50,000 conflicts.

| Conflicts | Both sides merged, p50 | Large merges | A verified join, p99 |
|---|---|---|---|
| 50,000 | 11 s, 11 s | 4, 4 | 0.6 s, 0.6 s |
| 100,000 | 20 s, 20 s | 10, 10 | 0.6 s, 0.6 s |
| 150,000 | 29 s, 24 s | 34, 19 | 1.1 s, 0.7 s |
| 250,000 | 46 s, and a first part after 25 s | 27, **252** | 7.6 s, **never** |

In the last row a backlog outlasts two deadlines, and the heal collapses: joins fail, and the run ends before every resident has every event. Not tried: having all residents cut such a backlog at the same ban,
so that their merges are alike.
