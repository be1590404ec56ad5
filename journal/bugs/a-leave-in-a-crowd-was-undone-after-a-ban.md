# A leave that a ban had not merged was undone, and the banned server read on

**How it showed.** In a closed room, a server's further user joined and left on one of 120 branches, which the ban of its first user did not merge. The current state showed the leave when the moderator banned.
A late message undid it, and the server read new messages. A leave alone on such a branch did the same.

**Found by.** A tester of the fix for [a leave that a waiting message undoes](a-waiting-message-undoes-a-leave.md). The bug is older than that fix.

**Cause.** A join was [revived](../../docs/protocol/present-state.md#joins-that-a-reset-brings-back) only by the state after the ban, which knows nothing of that branch.

**Fix.** A join is revived too if its user's leave descends from it, and is concurrent with a removal of its server. That tells it from an honest join on the far side of a partition, whose user wants to stay.

**Test.** `reading::a_join_beside_its_server_s_ban_counts_unless_its_user_has_left_beside_it_too` and `a_leave_that_a_ban_has_not_merged_is_not_undone_for_reading`.
`a_user_whose_leave_was_undone_before_another_s_ban_stays` guards the other side.

**Cost.** An honest user whose leave crosses another's ban, and is then undone by a reset, needs a kick and an invite to get its server back in.
