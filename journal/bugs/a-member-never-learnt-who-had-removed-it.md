# A member whose witnesses fell silent at the wrong moment never showed its removal

**How it showed.** A witness told a member that it was out of the room, and then answered nothing for some seconds. The member emptied its timeline, never showed the kick,
and called its join `resolved_away`.

**Found by.** Somebody who made or tested the fixes after `9ed6d44`. Who it was is not recorded.

**Cause.** After three tries at the page with the removal, the membership ended without it, whatever the reason for the failures.

**Fix.** It ends without that page only if the witnesses are still in reach. Otherwise the member stays stale, and finds out anew once they are back.

**Test.** `member_timelines::a_member_whose_witness_falls_silent_right_after_telling_of_a_kick_still_shows_that_kick`.

**Cost.** Until then it says `stale` instead of `removed`.
