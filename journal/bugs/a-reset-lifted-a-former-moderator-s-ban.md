# A late message lifted a former moderator's ban or ACL, and the banned server read on

**How it showed.** In a closed room, a hostile server left a message waiting. A moderator banned its only user, and was demoted later. Somebody else delivered the withheld parent, the merge undid the ban,
and the server read new messages, also after a restart. The same happened to a kick, and in any room to an ACL.

**Found by.** A tester of the fix for [a leave that a waiting message undoes](a-waiting-message-undoes-a-leave.md). The bug is older than that fix.

**Cause.** The state is what Matrix's resolution prescribes. A ban that had failed in it counted for nothing, because a concurrent demotion must defeat a ban, and nothing told the two apart.

**Fix.** The state stays. `present/dropped.rs` tells them apart by the events alone. In the lines of the present power levels and of the moderator's membership, it takes the newest event that does not descend from the ban.
If the ban fails under that, it is *overruled*. Otherwise its moderator had the power until after the ban was known, and the join that has come back is [revived](../../docs/protocol/present-state.md#joins-that-a-reset-brings-back).
An ACL that a reset has rolled back is obeyed likewise, until the state has one that it has not come of. Sending the state's own ACL again makes a new event for that purpose.

**What stays.** In a public room a lifted ban counts for nothing, since the server could join with any other user. That includes a room which the same reset has made public. Servers that speak only Matrix follow the state.

**Test.** `reading::a_removal_that_a_reset_lifts_after_its_moderator_has_lost_power_opens_nothing` and `an_acl_that_a_reset_lifts_holds_until_the_next_unless_it_is_backdated`.
`a_user_whose_removal_a_demotion_defeats_reads_on_although_another_was_banned_since` guards the other side.

**Cost.** The state shows such a user as joined, and no such ACL, while its server stays out. That also holds for a reset from before an upgrade or an import, however long ago. A kick and an invite let the user back in, and a new ACL ends the old one.
The log is searched once for ACLs after a load. A dropped event costs one pass through the events since then, whenever the power levels or its sender's membership change.
