# A page of a gap showed a banned user's messages after the ban

**How it showed.** A fraction of a second after a ban, a member's timeline showed messages that evade it.

**Found by.** The outside checks of `9ed6d44`.

**Cause.** The page was judged under the heads at the time of its request, and stored after they had moved.

**Fix.** A page is asked for again if one of its senders has been removed meanwhile. Other moves do not count, or a busy room would starve
its gaps.

**Test.** `member_timelines::a_page_that_a_ban_overtakes_shows_none_of_the_banned_user_s_messages`.

**Cost.** One more request in that case.
