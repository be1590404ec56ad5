# A witness that signs heads which only it has, and vanishes, kept a restarted member on them

**How it showed.** A member trusted one of three witnesses. Cut off with one of them and its feeder, it moved to a join that only those two had, and both were shut down. Nobody had been banned.
It restarted, and 100 seconds later still lacked a new message of the other two witnesses. Without the restart it followed them within seconds.

**Found by.** Somebody who made or tested the fixes after `9ed6d44`. Who it was is not recorded.

**Cause.** A further witness became a holder of the member's bans only by holding its newest heads, even if no ban had come with those. After a restart [only their signers counted](a-restarted-member-lost-a-ban.md).

**Fix.** The member stores the last heads that may have brought a ban, and asks witnesses about those. An invite no longer counts as a ban, and nor does a move to another branch all of whose new events are known.
The member then moved, but its gap never closed, since no witness could say what the vanished heads led to. So after a failed page, those heads from before a gap that the present ones do not lead to give way to their parents.

If the vanished heads did bring a ban, the member must keep it, since its holders may only be cut off. We had taken that for a proof that it must stay stale. But it can pass the ban on, which is right in both cases.
Frames carry the events' signatures, and the timeline keeps them beside each event. Once the member is read-only, `member/left_branch.rs` sends a signer all ancestors of its bans that the signer's update lacks.
The same code sends the ancestors of the member's own events, so a state event whose parent has vanished gets into the room too. The copies have the content that the timeline has then, so no erased words leave.
A ban that the others have too [does not keep it](a-vanished-message-pinned-a-member-to-a-ban-that-all-had.md).

**Test.** `member_safety::a_member_leaves_heads_without_a_ban_that_have_vanished_with_their_witness`. `a_member_keeps_a_ban_that_has_vanished_with_its_witness_until_that_is_no_longer_named` guards the other side.
The scenario `vanished-ban-pins-no-restarted-member`. Those in `vanished_branches.py` add a room's notaries, a vanished parent, and an upgrade.

**Cost.** About 75 bytes more for each event in a frame and in the timeline (calculated). A field in a member's stored progress.

**Still open.** The member stays stale if its timeline lacks part of the branch, or if its feeder has spoilt the signatures. Checking those would take every sender's key. Events that format 6 has stored have signatures only if they had spare copies.

**What failed.** At first frames had no signatures, and `spare_copies.rs` fetched those of a restriction's 100 newest ancestors if enough witnesses lacked it. That lost the race with holders that vanished within seconds, failed on longer branches,
and left out members on a room's notaries. Such a member's acknowledged topic never reached the room, and it could send nothing more.
The copies also went to a witness that the branch had banned: `member-passes-nothing-on-to-a-banned-witness`. Now the update's state must prove the witness to be in the room, and it gets nothing after a removal on the branch.
