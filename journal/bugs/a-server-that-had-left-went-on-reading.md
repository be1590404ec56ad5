# A server that was shown as having left a private room went on reading it

**How it showed.** A member made a fork of 33,000 invites, and left on that fork. The current state showed the leave, and the
server read new messages 40 seconds later.

**Found by.** The outside checks of `9ed6d44`.

**Cause.** Who may read was decided by the chosen parents and the restrictions. A user's own leave is no restriction, and an
ancient branch is merged only after up to an hour.

**Fix.** `present/leaves.rs` keeps the leaves that the chosen parents lack, and `is_in_room` obeys them. They are still no
restrictions, since anybody could then force costly merges.

**Test.** `reading::a_leave_that_is_not_merged_ends_a_server_s_reading`.

**Cost.** Four bytes of memory for each leave since the room was loaded. A user of a private room whose leave is unmerged stays
out until the merge, unless the new join builds on that leave.
