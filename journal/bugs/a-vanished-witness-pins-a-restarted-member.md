# A witness that signs heads which only it has, and vanishes, kept a restarted member on them

**How it showed.** A member trusted one of three witnesses. Cut off with one of them and its feeder, it moved to a join that only those two had, and both were shut down. Nobody had been banned.
It restarted, and 100 seconds later still lacked a new message of the other two witnesses. Without the restart it followed them within seconds.

**Found by.** Somebody who made or tested the fixes after `9ed6d44`. Who it was is not recorded.

**Cause.** A further witness became a holder of the member's bans only by holding its newest heads, even if no ban had come with those. After a restart [only their signers counted](a-restarted-member-lost-a-ban.md).

**Fix.** The member stores the last heads that may have brought a ban, and asks witnesses about those. An invite no longer counts as a ban, and nor does a move to another branch all of whose new events are known.
The member then moved, but its gap never closed, since no witness could say what the vanished heads led to. So after a failed page, those heads from before a gap that the present ones do not lead to give way to their parents.

If the vanished heads did bring a ban, the member must keep it, since its holders may only be cut off. We had taken that for a proof that it must stay stale. But it can pass the ban on, which is right in both cases.
Frames have no signatures, so `member/spare_copies.rs` fetches those of a restriction's 100 newest ancestors if enough witnesses lack it. Once the member is read-only, it sends them to a signer that has everything below them.
The copies are stored redacted, and get their content from the timeline, so that they keep no erased words.
A ban that the others have too [does not keep it](a-vanished-message-pinned-a-member-to-a-ban-that-all-had.md).

**Test.** `member_safety::a_member_leaves_heads_without_a_ban_that_have_vanished_with_their_witness`. `a_member_keeps_a_ban_that_has_vanished_with_its_witness_until_that_is_no_longer_named` guards the other side.
The scenario `vanished-ban-pins-no-restarted-member`.

**Cost.** A new field in a member's stored progress, and a new table that an earlier version ignores. With a threshold of at most half of the witnesses, a question to each for every batch of restrictions, and a page of events while one is silent.

**Still open.** The member stays stale if the holders go before it has the copies, or if their branch is longer than those. `vanished-ban-on-a-long-branch-pins-no-restarted-member` is expected to fail.
A member on a room's notaries keeps no copies, since a notary may have been removed on that branch.
`vanished-ban-pins-no-member-of-notaries` and `member-of-notaries-talks-on-although-its-state-event-s-parent-has-vanished` are expected to fail. A restart before the fetch also leaves a member without copies.

**What failed.** A fetch that had failed was at first not repeated, as a model that tested the fix found: `vanished-ban-pins-no-member-whose-first-copy-has-failed`.
The copies also went to a witness that the branch had banned. Now one gets none if any of them removes one of its users or denies it: `member-passes-nothing-on-to-a-banned-witness`.
