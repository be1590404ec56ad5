# A banned server got a user back into a closed room, as an ancestor of a knock or of a waiting message

**How it showed.** A banned server wrote an invite and a join of a second user on a parent from before the ban, which Matrix's resolution upholds. It had them
stored in three ways, and then read everything: in the auth chain of a third user's withdrawn knock; as the parents of a knock, for which a trial fetched them;
and by sending again a message that had waited for them since before the ban.

**Found by.** Somebody who made or tested the fixes after `9ed6d44`. Who it was is not recorded.

**Cause.** Whatever the door admitted from a stranger brought the memberships in its auth chain, and any waiting membership that passed counted as a way in. But
a knock, a leave and an event that is known already give their server no right to be in the room.

**Fix.** Only a join or an invite that passes now brings ancestors, or starts a trial. Its server could join anyway. A stranger's knock or leave that cites a
refused event is refused.

**Test.** `reading::a_withdrawn_knock_brings_no_backdated_join_of_another_user`, `a_knock_that_cites_refused_events_does_not_wait_for_them` and
`a_waiting_message_brings_no_backdated_join_once_its_server_is_banned`.

**Cost.** A stranger that rejects an invite must try again until the invite, and the inviter's join, have reached us. What a server had delivered before its ban
stays acknowledged, and resolves if its key or its parent comes later.
