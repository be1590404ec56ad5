# A hostile moderator could have the residents of a large room refuse messages and joins

**How it showed.** A moderator sent 14,000 messages on a far branch, with 21 backdated bans and then one a second, while members claimed a backlog. From the 29th second on, the admin's messages and all templates got 429.
That broke the 10 seconds of [promise 1 and the 3 seconds of promise 2](../../SECURITY.md#what-one-hostile-server-cannot-do). Nothing was lost and no answer was wrong.

**Found by.** Somebody who made or tested the fixes after `9ed6d44`. Who it was is not recorded.

**Cause.** That is just what a slow heal looks like, and [a resident waited for the end of one](merging-at-the-deadline-made-a-slow-heal-collapse.md), until its first ban had been here for two minutes.
The moderator could then begin again. [So could a member without power](a-flood-delays-honest-bans-into-a-heal.md).

**Fix.** The wait is gone, since it was worse than what it prevented. Amid such a backlog, events and templates stay on our side and obey its bans. A backlog that is only claimed is still merged in time.

**Test.** `a_long_backlog_with_bans_stops_no_message_and_no_join` in `crates/server/tests/floods.rs`, and `all_parents_stay_on_our_side_amid_a_slow_backlog_and_have_its_bans_once_it_ends` in `crates/protocol/src/parents/tests.rs`.

**Cost.** Those events [lack the bans for up to two minutes](a-slow-backlog-keeps-bans-unmerged.md), where 30 seconds are promised. The honest heal of 250,000 conflicts gains: 27 large merges in place of 37, and a join's p99 is 7.6 s in place of 10.8 s.
