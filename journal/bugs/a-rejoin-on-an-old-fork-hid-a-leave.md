# A server that was shown as having left went on reading, because it had joined again on the same old fork

**How it showed.** A member of an invite-only room left and joined again on a parent from when the room was public. The current state showed the leave, and the
server read new messages until that branch was merged.

**Found by.** Somebody who made or tested the fixes after `9ed6d44`. Who it was is not recorded.

**Cause.** The unmerged join was checked against the chosen parents' state, in which its user was still joined. So it passed as a change of profile.

**Fix.** An unmerged join that builds on an unmerged leave must also pass after that leave, and after the user's memberships in between.

**Test.** `reading::a_join_on_an_unmerged_leave_counts_only_if_its_user_could_join_now`.

**Cost.** If the inviter's own join is unmerged too, the user's server reads again only after the merge.
