# Residents went on sending dummy events for minutes, although no member was left to need them

**How it showed.** `the_current_state_outlasts_16400_soft_failed_siblings` failed now and then on a busy machine, since the residents' forward
extremities never stood still for long enough to be compared. A newcomer had been a member for a few seconds on its way to being a resident.

**Found by.** Somebody who made or tested the fixes after `9ed6d44`. Who it was is not recorded.

**Cause.** [A crowded feed starts dummy events](a-quiet-crowded-room-left-members-behind.md), and each of those marked the feed as crowded again.
So a single round of a feed made the residents merge all 16,400 siblings, with over 800 events.

**Fix.** Only a feed's round, or a witness's signature for one, says that a member depends on the merging. It stops 10 seconds after the last.

**Test.** `member_timelines::dummy_events_end_when_the_last_member_has_gone`. The test that showed it is unchanged.

**Cost.** None.
