# After a restart, a server's events lacked a ban that it had held for more than 30 seconds

**How it showed.** A resident had held a ban on a far branch for 39 seconds, and was restarted. Its next five messages did not descend from the ban, which it obeyed all the same.

**Found by.** Somebody who made or tested the fixes after `9ed6d44`. Who it was is not recorded.

**Cause.** Times of arrival are not stored, so everything counted as having arrived at the start, and every deadline began anew.

**Fix.** A restriction that is unmerged at the start counts as overdue. The first event or template merges it.

**Test.** `a_restart_gives_a_far_ban_no_more_time` in `crates/protocol/src/parents/tests.rs`.

**Cost.** That first event waits for the merge. A resident that is restarted amid a heal merges the part that it has.
