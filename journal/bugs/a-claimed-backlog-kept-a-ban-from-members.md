# In a quiet large room, a claimed backlog kept a far ban from members for a minute or more

**How it showed.** A moderator sent 21 bans on a far branch, while three members claimed a backlog and nobody else sent anything. A member server showed the first ban after 55 seconds, and was stale until then.
If the bans went on, it lacked the first when the run ended after 70 seconds. SECURITY.md said "about 25 seconds", and had no test for that.

**Found by.** Somebody who made or tested the fixes after `9ed6d44`. Who it was is not recorded.

**Cause.** In a large room a feed leaves far branches to a dummy event. Amid a backlog it asked for one only 30 seconds after the merge was due, whatever the branch held.

**Fix.** That longer wait is only for branches without a restriction. The merge now begins within 27 seconds, and on an overloaded machine the member showed the ban after 28 and after 30. Until then the member's heads do lack a ban, so `stale` is the true answer.

**Test.** `a_claimed_backlog_keeps_no_far_ban_from_the_feed_of_a_quiet_room_for_30_seconds` in `crates/protocol/src/parents/tests.rs`.

**Cost.** A resident that only feeds members [merges part of a slow backlog](a-claimed-backlog-keeps-bans-unmerged.md) as one with active users does.
