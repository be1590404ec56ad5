# Three kinds of late event let a banned server read on

**How it showed.** In a closed room, a hostile server leaves a message waiting, and is banned. Somebody else then delivers the withheld parent, which the banned server cannot do itself. It reads new messages again, also after a restart, in each of these cases:

1. The moderator who made the ban has been demoted since. The merge undoes the ban, and the banned user is joined again. It undoes that moderator's ACL too.
2. The withheld parent is an invite of a further user, so no moderator could see it before the ban. That user then joins.
3. A further user has joined and left on one of 120 branches, which the ban does not merge. The current state shows the leave when the moderator bans, and the late message undoes it.

**Found by.** A tester of the fix for [a leave that a waiting message undoes](a-waiting-message-undoes-a-leave.md). All three are older than that fix.

**Cause.** The state is what Matrix's resolution prescribes. The rule for [revived joins](../../docs/protocol/access.md#joins-that-a-reset-brings-back) covers none of them: in the first case the ban has failed,
in the second the join is new, and in the third the ban does not descend from the join.

**Fix.** Three narrow rules, each [about who reads](../../docs/protocol/access.md#joins-that-a-reset-brings-back) and not about the state:

1. A kick or ban that a reset has undone still counts, unless any event beside it takes its sender's power, or its user has been invited or has spoken after it.
   Those exceptions are what the first attempt below lacked. The last one spares old resets in imported rooms: only a server in the room can bring such an event.
2. An invite lets nobody in if it is concurrent with its sender's own leave, and no removal of that sender's server has seen it. An honest server's leave builds on its invites.
3. A join counts for nothing if it [cites an outdated join rule](a-withheld-join-undoes-a-kick.md).

Sending kicks again, as bans are, was dropped: that can lift a concurrent ban, and does nothing after a demotion on Synapse.

**Cost.** An honest server whose message has crossed its rightful kick stays out after such a reset, although the state has its user as joined. It sees the kick, and a new kick and an invite let it back in.
Each such removal costs one pass through the log. In a room that is not public, the leaves are indexed, and an access check follows up to 64 invites back.

**What remains** is in the limits: an ACL that a reset drops, and a withheld change of profile in a restricted room.

Wider rules were written first, and undone because they shut out honest servers.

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

## Honest histories with the same events

In the first, let the banned server be honest, with two messages that crossed the ban. We had taken that for a proof that no fix is possible, since every state shows that user as joined.
But that server was removed by somebody who had the right, and nobody has asked it back. So it is owed nothing.

In the third, the leave loses because it is dated before the join. In a restricted room, where the join passes again after it, an honest server writes just that if its clock is set back between the two.
Its user is then joined in every state, and nobody has removed that user. The scenario's join cites an outdated join rule instead. The rule for only such joins leaves restricted rooms open. That is by reading.

**Test.** The scenarios in `tools/known-issues/resets.py`. In `reading.rs`: `a_removal_that_its_sender_s_later_demotion_undoes_holds_until_a_new_invite`,
`an_invite_that_has_crossed_its_server_s_ban_counts_unless_it_lies_beside_its_sender_s_leave` and `a_user_who_has_spoken_since_a_reset_undid_its_kick_stays`. These have the honest cases, and fail with the undone fix:
`a_ban_by_a_moderator_whom_both_sides_demote_shuts_no_server_out`, `a_user_whose_kick_a_reset_has_undone_stays_when_its_inviter_leaves`,
`an_acl_that_was_lifted_does_not_come_back_when_resets_drop_both` and `a_local_moderator_s_kick_that_its_ban_defeats_shuts_no_server_out`.

`acl-outlasts-a-demotion-that-renews-nothing` shows the ACL that a reset drops. It is a stated limit: no resolved state has that ACL, and the first attempt above shows what obeying it costs.
