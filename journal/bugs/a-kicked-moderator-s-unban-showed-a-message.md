# A kicked moderator's unban on a far branch had a banned user's message shown

**How it showed.** A moderator was kicked during a partition, and unbanned or unmuted a user on the other side. After the heal the timeline showed that user's message, although the merge kept the ban.

**Found by.** A tester of [the fix](a-timeline-dropped-messages-after-a-far-unban.md) that caused it.

**Cause.** A replay excuses a sender who has left, so that no ban is missed. That is no ground for lifting one.

**Fix.** An unban counts there only if the chosen parents' state allows it, and no unmerged event has removed its sender.

**Test.** `unmerged::a_kicked_moderator_s_unban_on_a_far_branch_shows_no_message`.

**Cost.** A message stays hidden if the moderator who had allowed it has left meanwhile.
