# A removed member's last pages showed a kicked user's message, and obeyed a demoted moderator

**How it showed.** A member was banned on a branch that lacked a kick and a demotion. It showed a message there by the kicked user, who had since knocked, and
erased a message for the demoted moderator. A resident did neither. A ban that had left the member's timeline hid nothing, and one that the resolution had undone still hid messages.

**Found by.** Somebody who made or tested the fixes after `9ed6d44`. Who it was is not recorded.

**Cause.** [Its last pages](a-removed-member-showed-a-banned-users-messages.md) went by the state at the removal, and by a list of restrictions that it pieced together from its
timeline. That list was a guess at a state, and three patches had each left a case out.

**Fix.** The list is gone. The resolution of the member's own heads with its removal decides, by the rules for any page. A removed server may not read that state, so `threshold` witnesses
judge each message and redaction for it, at the new endpoint `shown`. While too few of them hold both branches, the membership ends all the same, and the pages stay a gap.

**Test.** `member_timelines::a_removed_member_judges_by_the_resolution_of_its_own_state_with_that_of_its_removal` and `a_ban_that_has_left_the_timeline_still_hides_messages_in_the_last_page`.

**Cost.** A new endpoint, and one question for every 128 messages after a removal. In a partition the last pages, with the removal's own event, may wait for the heal. If the member's heads are lost
for good, the gap stays open. A removed server can learn whether a state whose heads it knows would hide a message, much as `ancestry` told it before.
