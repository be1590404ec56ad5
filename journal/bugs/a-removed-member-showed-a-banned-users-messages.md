# A member that was removed on another branch showed the messages of a user whose ban it had shown

**How it showed.** In a partition a member showed a user's ban. On the other side that user went on talking, and then the member was banned there. After the heal its last page
had twelve of those messages, none of them hidden.

**Found by.** [The promise check](../../tools/promise-check/README.md).

**Cause.** A removed member's pages are judged in the state at its removal, which lacked the first ban. It may not read a state that has both.

**Fix.** The member looks in its timeline for the power levels at its own heads, and for the bans and leaves that no later membership has replaced. Those that the removal
does not descend from hide the messages that they forbid and that do not precede them. A first fix covered bans alone, and a kicked user's messages still showed.

**Test.** `unmerged::a_member_that_is_removed_on_a_branch_without_a_ban_shows_no_message_that_evades_it` and
`member_timelines::a_removal_that_passes_over_a_ban_a_kick_or_a_mute_brings_no_message_that_evades_it`.

**Cost.** That list missed further cases, and [has been replaced](a-removed-member-obeys-a-demoted-moderator.md) by a question to the witnesses.
