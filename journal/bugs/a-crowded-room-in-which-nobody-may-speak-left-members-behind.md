# In a room where no resident's user may send messages, members never caught up with a burst of joins

**How it showed.** 40 users joined on one parent in a room with `events_default: 50`, and it fell quiet. The member kept another state than the
residents, and said `unmerged`.

**Found by.** Somebody who made or tested the fixes after `9ed6d44`. Who it was is not recorded.

**Cause.** A feed has 19 heads, and only a dummy event merged the rest. That needs the power to send messages.

**Fix.** A feeder that cannot merge adds the other forward extremities to its heads after 30 seconds, and no event is needed. The member's own events then cite only some of its heads.
They descend from the entries that allow them, as its witnesses confirm. A restriction must descend from all, since a demotion would undo the bans that it is concurrent with, so the sender's dummy events go first.

That ends at 64 heads, which is the most that a witness resolves for whoever asks. Beyond it the member says that it is stale, and after 10 seconds of that it becomes a resident, which resolves them all itself. A higher limit would only move it, since anybody
in the room can make thousands. An ancient branch is left out as well, since each new set of heads with it could cost every witness as much as the whole room.
That is **still open** too, and the member says so only in `unmerged`. Calling it stale was thought of: one late event would then have every member of a large room change feeders until the merge, which may take an hour.
That ended when [merges became cheap](../merge-budget.md): an ancient branch now goes into the heads like any other.

Two other ways have failed. A resident's user can always repeat its own join, but [that undid kicks](a-join-that-nobody-asked-for-undid-a-kick.md). And if members merged, a feeder could make them send by claiming `unmerged`.

**Test.** `crowds::a_member_gets_the_state_of_a_crowd_that_nobody_can_merge_and_its_user_can_still_leave`, `a_demotion_by_a_member_with_more_heads_than_it_can_cite_undoes_no_ban` and
`a_member_says_that_it_is_stale_while_a_crowd_is_too_large_for_its_feed`. The scenario `member-catches-up-where-no-resident-may-send` has 100 extremities, and `member-gets-an-ancient-branch-where-no-resident-may-send` has the ancient branch.

**Cost.** In a room where no feeder or witness may speak, whoever makes 65 forward extremities has every member fetch the history once. Older members refuse such a feed. Witnesses resolve up to 64 heads a round, and a member's send asks them one more question. A user who may change power levels or kick,
but not send messages, gets 503 for that until somebody has merged, [if a head may have a ban](a-crowd-of-joins-kept-a-member-from-kicking.md).
