# A member that was removed on another branch showed the messages of a user whose ban it had shown

**How it showed.** In a partition a member showed a user's ban. On the other side that user went on talking, and then the member was banned there. After the heal its last page
had twelve of those messages, none of them hidden.

**Cause.** A removed member's pages are judged in the state at its removal, which lacked the first ban. It may not read a state that has both.

**Fix.** In those pages it also hides the messages of users whose ban is in its timeline, unless it knows of an event that replaces that ban.

**Test.** `unmerged::a_member_that_is_removed_on_a_branch_without_a_ban_shows_no_message_that_evades_it`.

**Cost.** Each page after a removal reads the timeline once. A ban from before the timeline's start counts only if the removal's branch has it too.
