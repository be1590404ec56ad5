# A ban of a moderator still undoes that moderator's bans beside a very large crowd or a far branch

**How it showed.** A moderator banned a user, and was then banned itself. The first ban was gone in three cases:

1. A member had 40 heads, and its user might not speak and did not outrank `users_default`.
2. A resident had 1,500 forward extremities that lacked the first ban. 1,100 are enough, and 700 are not.
3. A resident had a message whose parent was from before the first ban and 1,200 other messages.

**Found by.** A tester of the fixes for [members](a-ban-of-a-moderator-in-a-crowd-undoes-its-bans.md) and [residents](a-resident-s-ban-in-a-crowd-undid-bans.md) in a crowd.

**Cause.** The second ban leaves out a branch that lacks the first, so their merge judges the first again, after its sender has lost its power.
The member's user had no event that merges. The resident sent at most 64, and none for a far branch. After 1,024 merged events, the rest of a crowd is far too.

**Fix.** The resident works out which restrictions the event would forbid, among each sender's newest 64, and which forward extremities differ from the event's parents in those. Dummy events merge just these, near, far or ancient.
They end after 256, which is one extremity for each of 4,000 servers, or once they have put a million events in conflict, or [after one merge of a distant state](chained-ancient-merges-held-back-a-ban.md).
A user who may neither speak nor ban `@nobody:roomstate.invalid` merges with a state event of the type `org.matrix.dummy_event`.

**Test.** `crowds::a_ban_of_a_moderator_undoes_no_ban_that_a_large_crowd_or_far_branches_lack`, `only_the_ban_of_a_moderator_whose_ban_an_ancient_branch_lacks_merges_that_branch` and
`a_ban_of_a_moderator_by_a_member_s_user_at_the_default_level_undoes_no_ban`.

**Cost.** A moderator can make its ban wait for 256 merges in place of 64. With 4,500 extremities it took 1.8 seconds. If an ancient branch lacks its bans, the room stands still for that merge, which takes some seconds in the full room, and
the other residents obey the ban only when they have worked it out too. While an extremity is left out, a moderator's ban or new power levels also take [one pass](a-moderator-s-large-bans-put-off-its-own-ban.md) over the room's positions. The removal of any other user does not.

## Still open

The two scenarios of `tools/known-issues/crowds.py` show the first and the last of these. Send the lost bans again.

- A crowd that the limits leave. Without a limit a moderator could put off its own ban for ever, and with any limit it can make one more extremity.
- The branches that are left after the first dummy event with a distant one, as `tools/known-issues/distances.py` shows with 60. Going on after it [held back the ban for minutes](chained-ancient-merges-held-back-a-ban.md). Merging the near ones first has not been tried.
- A backlog that is still arriving, or a merge that is held back. The rest of a backlog lacks the first ban however much of it is merged. Building on held-back merges [cuts residents off from each other](ancient-merges-held-back-bans-and-joins.md).
- A user who may neither speak nor set state, and does not outrank `users_default`. [The events that it has left do harm](a-ban-of-a-moderator-in-a-crowd-undoes-its-bans.md).

No design keeps those bans against a hostile server: one event on an old parent that comes after the second ban has the same effect, as [a state reset](../../SECURITY.md).
