# A witness that signs heads which only it has, and vanishes, kept a restarted member on them

**How it showed.** A member trusted one of three witnesses. Cut off with one of them and its feeder, it moved to a join that only those two had, and both were shut down. Nobody had been banned.
It restarted, and 100 seconds later still lacked a new message of the other two witnesses. Without the restart it followed them within seconds.

**Found by.** Somebody who made or tested the fixes after `9ed6d44`. Who it was is not recorded.

**Cause.** A further witness became a holder of the member's bans only by holding its newest heads, even if no ban had come with those. After a restart [only their signers counted](a-restarted-member-lost-a-ban.md).

**Fix.** The member stores the last heads that may have brought a ban, and asks witnesses about those. An invite no longer counts as a ban, and nor does a move to another branch all of whose new events are known.
The member then moved, but its gap never closed, since no witness could say what the vanished heads led to. So after a failed page, those heads from before a gap that the present ones do not lead to give way to their parents.

If the vanished heads did bring a ban, only the operator can decide. Take two runs in which the member shows a ban that only one witness and its feeder have, and then hears from neither. In one they are gone, and the member should
follow the others. In the other they are cut off, for however long, and come back with the ban, which the member must not have dropped. It has heard the same in both. So it keeps the ban and says that it is stale.
It does the same if their last frame left events out, since a ban may be among those. A ban that the others have too [does not keep it](a-vanished-message-pinned-a-member-to-a-ban-that-all-had.md).

**Test.** `member_safety::a_member_leaves_heads_without_a_ban_that_have_vanished_with_their_witness`. `a_member_keeps_a_ban_that_has_vanished_with_its_witness_until_that_is_no_longer_named` guards the other side.
`vanished-ban-pins-no-restarted-member`, in `tools/known-issues`, shows the wait that is left, as a stated limit.

**Cost.** A new field in a member's stored progress.
