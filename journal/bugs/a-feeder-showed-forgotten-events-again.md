# A hostile feeder could show a member's client old messages a second time

**How it showed.** A feeder kept a frame of unmerged events, and sent it again once those had left the member's timeline. They came as new. With an honest feeder too, an event that had been shown unmerged
came again if it left the timeline before it was merged.

**Found by.** Somebody who made or tested the fixes after `9ed6d44`. Who it was is not recorded.

**Cause.** Witnesses sign the seal of any event, however old. The member refused only those from before its join, and those that its timeline still had.

**Fix.** The ID of an event is kept if it leaves before it is merged, or soon after. The member also notes the newest timestamp among the events that leave its timeline. An event that is no newer is not shown unmerged. In an update it is left to a gap, where the
witnesses say whether it is new, unless it builds on the member's heads. The note never goes beyond the present, or one event could slow the feed for good. So an event that
is still dated ahead when it leaves can come again, if its sender and the feeder are both hostile. That sender could as well repeat its words.

**Test.** `member_timelines::a_feeder_cannot_show_events_again_that_have_left_the_timeline`.

**Cost.** Events that are dated before the timeline's start wait until they are merged, and take a page of a gap. An event that stays unmerged for half the timeline's length may leave a row of 56 bytes.
