# A lost join under a second name wins after the ban, and that name reads on

**How it showed.** In a closed room, a hostile server delivered the join of a user of its second name, which lost in the resolution. The moderator saw one joined user, and banned it.
Somebody else then delivered the withheld parent of a waiting message, the join won, and the second name read new messages.

**Found by.** A developer who attacked an attempt to fix [three other kinds of late event](late-events-let-a-banned-server-read-on.md).

**Cause.** The resolution upholds the join, and nobody has removed a user of that name.

**Fix.** Something does link the two names here: the invite. It is concurrent with its sender's own leave, and the ban has not seen it. [Such an invite](late-events-let-a-banned-server-read-on.md) lets nobody in, under any name.
An honest guest of that server is shut out too, until somebody kicks it and invites it again.

**What no design can close** is a second name whose invite is in order. Take two runs with the same events. In the first, one operator has both names. In the second, the second name is an honest server, whose user was invited and has joined, and the hostile server has written the rest.
A resident is sent the same bytes in both, since nothing links two names. In the second run the state has an honest user as joined, who has never left and whom nobody has removed, so [promise 1](../../SECURITY.md#what-one-hostile-server-cannot-do) owes its server the room's events.
So they are given in the first run too.

- To refuse every join that had lost at the time of any ban would let a member shut honest servers out: one message on an old parent makes their joins lose for a while.
- To refuse the late message breaks an acknowledgement, and its withheld parent has the same effect, whoever brings it.

The user shows as joined from the moment that its server can read, and can be banned. An ACL that allows only known servers holds.

**Test.** The scenario in `tools/known-issues/aliases.py`, and `reading::an_invite_that_has_crossed_its_server_s_ban_counts_unless_it_lies_beside_its_sender_s_leave`.
