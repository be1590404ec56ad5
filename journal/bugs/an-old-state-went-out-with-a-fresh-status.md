# A member could give an outdated state with `stale: false`, if it caught up while it answered

**How it showed.** By reading, in a search for the limit that a claimed backlog keeps a member stale for 25 seconds, which had no test.

**Found by.** Somebody who made or tested the fixes after `9ed6d44`. Who it was is not recorded.

**Cause.** An answer read the state first, and the member's status after it. An update could come in between.

**Fix.** The state and its age come from one view, and an answer is stale if that age is.

That wait stays, and breaks no promise, since the member says so. A backlog that is only claimed and one that is slow look alike until they end. To merge a ban sooner, every feeder would have its witnesses
work out half of each real heal, which [kept them from catching up](../merges-beside-the-room.md).

**Test.** `member::tests::an_old_state_is_called_stale_although_the_member_has_caught_up_since_reading_it`. The race itself has not been seen.
`attacks::joins::a_member_says_that_it_is_stale_for_as_long_as_a_claimed_backlog_keeps_a_ban_from_it` guards the limit.

**Cost.** None.
