# Three kinds of late event let a banned server read on

**How it showed.** In a closed room, a hostile server leaves a message waiting, and is banned. Somebody else then delivers the withheld parent, which the banned server cannot do itself. It reads new messages again, also after a restart, in each of these cases:

1. The moderator who made the ban has been demoted since. The merge undoes the ban, and the banned user is joined again. It undoes that moderator's ACL too.
2. The withheld parent is an invite of a further user, so no moderator could see it before the ban. That user then joins.
3. A further user has joined and left on one of 120 branches, which the ban does not merge. The current state shows the leave when the moderator bans, and the late message undoes it.

**Found by.** A tester of the fix for [a leave that a waiting message undoes](a-waiting-message-undoes-a-leave.md). All three are older than that fix.

**Cause.** The state is what Matrix's resolution prescribes. The rule for [revived joins](../../docs/protocol/access.md#joins-that-a-reset-brings-back) covers none of them: in the first case the ban has failed,
in the second the join is new, and in the third the ban does not descend from the join.

**Fix.** None, but for the third case where the join [cites an outdated join rule](a-withheld-join-undoes-a-kick.md). A wider one was written for each case, and the scenario of each held. It was undone, because it shut out honest servers. The user shows as joined in each case, and can be banned.
That is less bad than an honest server which every state shows as joined, and whose acknowledged messages never arrive.

## What was tried

1. *A kick, a ban or an ACL counts although the resolution has dropped it*, unless its sender has lost the power by an event that does not descend from it. With honest servers alone, a tester shut one out for good in three ways:
   - Both sides of a partition demote the moderator, and the power levels win that have seen its ban.
   - A kicked user is invited again, a reset undoes the kick, and the inviter leaves at any later time.
   - One ACL denies a server and the next allows it. Resets drop both, and the first is in force again.

   In the first two, a kick and an invite did not let the server back in. The rule also gave force to every old reset in an upgraded or imported room, and let a moderator plant an ACL that no state shows.
2. *A stranger cannot join by an invite that its server's removal has not seen*, if the inviter was not joined in the state after that. By reading, this refuses an honest user whose inviter joined on the far side of a partition,
   while another user of the inviter's server was removed. No narrower rule was tried, and none has been shown to be impossible.
3. *A join is revived if its user has left beside a removal of its server.* An honest server was shut out when its moderator kicked one of its own users, while the other side of a partition banned that moderator.
   Counting only a user's own leave would mend that, but not the case below.

## Why no design can tell the first and the third from honest histories

In the first, let the banned server be honest. Its two messages crossed the ban in a partition, and came by different ways. A resident holds the same events, and every state shows that user as joined.
A ban counts only if the resolution upholds it, so [promise 1](../../SECURITY.md#what-one-hostile-server-cannot-do) owes that server the room's events. The same goes for an ACL. Mending the tester's three cases one by one would leave this one.

In the third, the leave loses because it is dated before the join. In a restricted room, where the join passes again after it, an honest server writes just that if its clock is set back between the two.
Its user is then joined in every state, and nobody has removed that user. The scenario's join cites an outdated join rule instead. The rule for only such joins leaves restricted rooms open. Both arguments are by reading.

**Test.** Four scenarios in `tools/known-issues/resets.py`, of which that with the invite is expected to fail. These tests in `reading.rs` have the honest cases, and fail with the undone fix:
`a_ban_by_a_moderator_whom_both_sides_demote_shuts_no_server_out`, `a_user_whose_kick_a_reset_has_undone_stays_when_its_inviter_leaves`,
`an_acl_that_was_lifted_does_not_come_back_when_resets_drop_both` and `a_local_moderator_s_kick_that_its_ban_defeats_shuts_no_server_out`.
