# Ended invites were listed again, and a member's retried leave declined a later invite

**How it showed.** An invite that a kick had ended was listed again once another server invited that user. So was a banned user's, once the member left the room. And a member's last user left under a `txn_id`,
and was invited again: the retry made a second event, which declined that invite.

**Found by.** A tester of the fixes for the list of invites.

**Cause.** An ended invite keeps its record, and was hidden only while our own view of the room showed a removal as its user's present entry. A retry of a leave was looked up only in rooms that the server holds.

**Fix.** A resident looks past later invites for the removal. About each invite that its own view shows neither as ended nor as in force, a server asks the inviting server, at the new endpoint `ended_invites`.
That server could already take its invites back. This also covers [a server outside the room](a-third-server-s-ban-left-an-invite-listed.md) and [a refused invite](a-late-retry-lifted-a-ban.md). A leave is looked up among a former member's transactions too.

Having the inviter push the news would need a queue that outlasts restarts, and would lose an invite [whose kick is undone](an-undone-kick-lost-an-invite.md). So the answer only hides an invite.
It deletes one only if that is a minute old, and its server has had its share.

**Test.** In `inviting`: `a_new_invite_does_not_bring_back_one_that_a_kick_has_ended` and `a_member_that_has_left_lists_no_ended_invite_and_its_retried_leave_declines_no_later_one`.

**Cost.** `GET /invites` makes a request for each such room and server, 64 at a time, and waits up to 2 seconds more. Those servers learn when the list is read. An invite is not listed until its server has put it into the room.
A member tells any server whether that server's own users are invited. With 4,096 invites or more nobody is asked, so that junk cannot hide.

## More than 16 users on a member

A tester of this fix has shown that a member could judge none of a room's invites if they were for more than 16 users, since a resident proves only so many entries at once. It now asks for 16 at a time.
So one question can cost a member 16 requests in a row, and a distant resident may take longer than the 2 seconds. The test is `inviting::a_member_tells_of_the_end_of_one_of_more_invites_than_it_can_fetch_at_once`.

## A silent inviter

This file first said that there is nobody else to believe. A model that reviewed the claim pointed to the operator's witnesses. They are now asked if the inviter does not answer or cannot tell, and `threshold` of them decide.
The old answer was `true` also for an invite that the room lacks, which from a witness that is behind would hide one that stands. So the question has a second form, which tells the two apart, and an earlier version's answer does not count.

At first the witnesses could also say that an invite is in force. A tester of this fix cut one off, and its old view brought back an invite that the inviter had disowned. Now only an end counts,
and neither silence nor an inviter that cannot tell undoes the last answer, in `/sync` or in the list (`witness-that-is-cut-off-brings-no-ended-invite-back`).

The scenario is `witnesses-tell-of-a-silent-inviter-s-ended-invite`. The list waits up to 2 seconds more, and the witnesses learn the room and the user of such an invite.

## What cannot be known

Without witnesses that hold the room, an ended invite is listed while its server does not answer, or has left or lost the room, unless our own view shows the end. A server outside the room then has nobody else to believe, since it cannot check a third server's power.
It has then received the same bytes whether or not the invite has ended, and hiding it would lose one that stands. `confirmed_ts` says when it was last known to stand, and its user can decline it.
