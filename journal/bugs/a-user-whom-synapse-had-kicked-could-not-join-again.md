# A user whom Synapse had kicked out of sight could not join again

**How it showed.** After a kick during an unverified join, each further join got 200 and was not made. After a kick during an outage, a client's join got 503 for good.

**Found by.** A model that tested the connectors.

**Cause.** Synapse gives a removed server nothing. An unverified join was taken to stand without asking, and a client's join went by our own copy of the room.

**Fix.** A repeated request asks the server that took the unverified join for the template of a leave, and makes a new join if that is refused or cites another membership. A client joins as a newcomer while a contact refuses the room and sends are stopped.

**Test.** The scenarios in `removals_during_joins.py`, and `kicked-user-s-second-join-of-a-purged-room-is-made`.

**Cost.** One request for each repeated join that is unverified, which waits for five seconds at most.

**Still open.** Until it joins again, such a user keeps the room in its list, and its leave gets 503. Only an event can change our copy, and one on old parents could undo bans. `user-kicked-during-an-outage-can-leave` is expected to fail.
