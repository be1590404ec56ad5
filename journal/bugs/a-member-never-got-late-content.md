# A member's client never got the content of a message that first came redacted

**How it showed.** A redacted copy of a message reached the residents before the whole one. A minute after all of them had it
whole, the member's timeline had given it only as `{}`.

**Found by.** The outside checks of `9ed6d44`.

**Cause.** The member asked one more resident, once, and believed a blank page.

**Fix.** `member/blanks.rs` asks the witnesses for each event that lacks its content, every 15 to 60 seconds, for as long as it is
in the timeline, and gives it again once one has it whole. A member that becomes a resident gives those again that the room has
whole.

**Test.** `blanking::a_member_gives_a_message_again_whose_content_the_residents_have_got_only_later`.

**Cost.** A member whose timeline has content that nobody gives asks each witness for up to eight pages a minute.
