# A member's kick of a moderator undid a ban that the member had shown

**How it showed.** A room had 60 heads that nobody could merge, and a moderator banned a user on one of them. A member's user, who might kick but not speak, then kicked that moderator. The ban was gone on every server.

**Found by.** Somebody who made or tested the fixes after `9ed6d44`. Who it was is not recorded.

**Cause.** [An earlier fix](a-crowd-of-joins-kept-a-member-from-kicking.md) let a restriction go out unmerged if it descended from every ban. But the heads that it left out still lacked the ban.
So resolution judged the ban again, and after the kick, whose sender had more power.

**Fix.** Each head that the restriction leaves out must descend from all the member's restrictions too. Otherwise it gets 503 until somebody has merged.

**Test.** `crowds::a_member_s_kick_waits_while_only_some_of_a_crowd_s_heads_have_a_ban`.

**Cost.** Such a user's restriction asks the witnesses one question for each head that it leaves out, and waits in more cases. A ban still went out at once, as it does from stale heads, so [a ban of that moderator had the same effect](a-ban-of-a-moderator-in-a-crowd-undoes-its-bans.md).
