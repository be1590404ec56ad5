# A moderator and members that claimed a backlog kept a ban out of new events for two minutes

**How it showed.** In a large room a moderator banned 21 users a second on a far branch, while three members listed events that do not exist and answered slowly.
The server's own events lacked the first ban for 120 seconds, where 30 are promised. Without those members it took one second. The bans were obeyed meanwhile.

**Found by.** Somebody who made or tested the fixes after `9ed6d44`. Who it was is not recorded.

**Cause.** A backlog with more than 20 restrictions outranked every deadline, so that slow residents would not [each merge their own half of it](../heal-in-slices.md).
A claimed backlog looks like one that is arriving slowly, and a true one broke the promise just the same.

**Fix.** That exception is gone, and only a backlog that [really comes in bulk stays unmerged](merging-at-the-deadline-made-a-slow-heal-collapse.md). What keeps such merges few was there already, for backlogs with fewer restrictions. Each resident draws its own deadline between 18 and 24 seconds,
moves to another's merge if it can, and otherwise has one dummy event merge all that it holds.

**Test.** `every_ban_of_an_endless_backlog_is_merged_in_time_and_by_few_merges` in `crates/protocol/src/parents/tests.rs`.

**Cost.** Where a thin backlog with many bans takes more than 18 seconds, each resident may merge a part of it once in that time, and all others have to work those merges out.
