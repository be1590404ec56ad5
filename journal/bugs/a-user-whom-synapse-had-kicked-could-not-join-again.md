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

**Test.** The scenario `user-kicked-during-an-outage-can-leave`.

**Cost.** If that server refuses us only for a while, as by an ACL that is lifted, the others still have the user as joined until it leaves once more.
