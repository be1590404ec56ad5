# A crowd of joins kept a member's moderator from kicking anybody

**How it showed.** 60 users joined on one parent in a room where nobody might send messages, not even the member's user, who might kick. Each of its kicks got 503, for as long as the room stayed quiet.

**Found by.** Somebody who made or tested the fixes after `9ed6d44`. Who it was is not recorded.

**Cause.** With [more heads than an event can cite](a-crowded-room-in-which-nobody-may-speak-left-members-behind.md), a restriction had to follow dummy events that merge them all, lest it undo a ban on one. It had to even if none had a ban.
By reading, those dummy events also got past the limit of the outbox, and witnesses refuse a longer delivery.

**Fix.** Without dummy events, a restriction goes out if the witnesses say that it descends from all the restrictions that the member has, [as each head does that it leaves out](a-kick-in-a-crowd-undid-a-ban.md). Dummy events count towards the limit.

**Test.** `crowds::a_member_s_user_who_may_not_speak_can_kick_in_a_crowd_unless_that_could_undo_a_ban`. The limit has none.

**Cost.** More questions to the witnesses. If some heads may have a ban that others lack, it still gets 503 until somebody has merged.
