# Any member could make a server say `caught_up: false`, by naming the kick of one of its users

**How it showed.** A server had once kicked a guest of its own. The only other resident, which had no power, refused it and gave that kick as its removal. The
server said `caught_up: false` from then on.

**Found by.** Somebody who made or tested the fixes after `9ed6d44`. Who it was is not recorded.

**Cause.** A refusal counted as backed by any kick or ban of any user of ours.

**Fix.** We must have no joined user left after the last of the named kicks, bans and leaves.

**Test.** `converging::a_member_raises_no_doubt_by_giving_the_kick_of_one_user_as_our_removal`.

**Cost.** One old state is recalled for such a refusal. A server that was once removed altogether can still be shown that removal, while no other resident
shares the room with it. An honest server that has missed our return would say the same.
