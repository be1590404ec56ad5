# A member's ban of a moderator undid that moderator's bans in a crowd that nobody could merge

**How it showed.** As [with a kick](a-kick-in-a-crowd-undid-a-ban.md), but the member's user banned the moderator. The moderator's earlier ban of somebody else, which only one of 40 heads had, was then gone.
That is the right result of state resolution. But a member whose user may speak merges first, and keeps that ban.

**Found by.** Somebody who made or tested the fixes after `9ed6d44`. Who it was is not recorded.

**Cause.** One event cannot cite all the heads, and this user may send no dummy events. A ban went out all the same.

**Fix.** The user merges with the one kind of event that it is sure to have the power for: it bans `@nobody:roomstate.invalid`, who cannot exist. That happens only before a ban of somebody who may restrict others.

The other ways were worse. If the ban waited as a kick does, a hostile moderator could keep that user from ever banning it, with a crowd and one ban of its own. A repeated join [undoes kicks](a-join-that-nobody-asked-for-undid-a-kick.md).
Repeating the moderator's bans would put the user's name under them, and could undo an unban. Witnesses refuse a dummy event that the rules reject.

**Test.** `crowds::a_ban_of_a_moderator_by_a_member_s_user_who_may_not_speak_undoes_no_ban` and `a_ban_of_a_user_without_power_in_a_crowd_brings_no_other_event`.

**Cost.** Up to three bans that nobody asked for, and one more entry in the room's state, which clients list among the banned. A user who does not outrank `users_default` cannot make them, and [sets a state entry instead](a-moderator-s-ban-still-undoes-its-bans-on-some-forks.md).
