# A user whom Synapse had kicked out of sight could not join again

**How it showed.** After a kick during an unverified join, each further join got 200 and was not made. After a kick during an outage, a client's join got 503 for good.

**Found by.** A model that tested the connectors.

**Cause.** Synapse gives a removed server nothing. An unverified join was taken to stand without asking, and a client's join went by our own copy of the room.

**Fix.** A repeated request asks the server that took the unverified join for the template of a leave, and makes a new join if that is refused or cites another membership. A client joins as a newcomer while a contact refuses the room and sends are stopped.

**Test.** The scenarios in `removals_during_joins.py`, and `kicked-user-s-second-join-of-a-purged-room-is-made`.

**Cost.** One request for each repeated join that is unverified, which waits for five seconds at most.

## The leave

**How it showed.** Until it joined again, such a user kept the room in its list, and its leave got 503. Only an event can change our copy, and one on old parents could undo bans.

**Fix.** While a server has shut us out by rule 13, or a removal waits, a leave goes through that server. If it refuses, the users' index notes that this join has ended elsewhere, as it does for a declined invite.
Any other membership in our copy ends the note, and so does a join that succeeds.

**What failed.** At first we took the refusal as final. But an ACL gets the same 403, and can be lifted. The user then stayed joined for everybody else, as a model that tested the fix showed.
So the leave is owed, like a declined invite, until our copy has another membership of that user, or the user joins again.

**Test.** The scenarios `user-kicked-during-an-outage-can-leave`, `leave-under-an-acl-is-made-once-that-is-lifted` and `join-takes-back-a-leave-that-an-acl-has-refused`.

**Cost.** After a true kick, that server is asked in vain every five minutes for a week.
