# A feed never used a witness that had joined the room after it began

**How it showed.** Two of three witnesses were up, and the member stayed read-only.

**Found by.** The outside checks of `9ed6d44`.

**Cause.** A feeder filters the witnesses once, and a member keeps an audible feed for ever.

**Fix.** A member that has been stale for 10 seconds asks for the feed anew.

**Test.** `member_timelines::a_witness_that_joins_the_room_after_a_feed_has_begun_stands_in_for_another`.

**Cost.** One request every 10 seconds from a stale member.
