# A vanished message pinned a member, because it had come with a ban that all witnesses had

**How it showed.** A member trusted one of three witnesses. One frame brought it a ban that everybody had, and a message that only its feeder and one witness had. Those two were shut down.
70 seconds later it still lacked a new message of the others.

**Found by.** Somebody who made or tested the fixes after `9ed6d44`. Who it was is not recorded.

**Cause.** A witness counted as a [holder of the member's bans](a-vanished-witness-pins-a-restarted-member.md) only if it had the heads that had brought the last one, with all else that had come in their frame.

**Fix.** The member stores the newest restrictions themselves. Earlier ones stay beside them, unless the new ones descend from the heads that it had. If the frame leaves events out, or there are more than 64, it stores the heads as before.

**Test.** `member_safety::a_member_leaves_a_vanished_message_that_came_with_a_ban_which_all_witnesses_have`.

**Cost.** None.
