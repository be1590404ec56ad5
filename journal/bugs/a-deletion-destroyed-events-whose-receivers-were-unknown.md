# `delete-room` destroyed undelivered events after a move, a replaced machine, or on a witness

**How it showed.** A message was acknowledged while the other resident was down. After a move as events, or a refill, an unforced deletion passed. So did those of a member and its only witness.

**Found by.** A model that tested the operator's tools.

**Cause.** An empty list of known residents was taken for "nothing is owed". And a resident guarded only its own events and those of servers that had left.

**Fix.** Where no resident is known, our own events are owed to the servers that have a joined user. Where one is known, every event counts that none of them has shown.
Counting every event in the first case too would refuse the deletion of each imported room.
The first version knew a Matrix server by `M_UNRECOGNIZED`. Synapse answers with a page of HTML, so every deletion beside it was refused
(`delivered-room-is-deleted-beside-a-synapse`). Followers are now left to their own lists. It also refused a replica that had no user in the room, so only a server
with a joined user guards members' events, and none guards a replica's.

**Test.** The scenarios `deletion-after-a-move-destroys-no-undelivered-event`, `deletion-after-a-lost-machine-destroys-no-undelivered-event` and `deletions-destroy-no-undelivered-event-of-a-member`.

**Cost.** More deletions need `--force`: in a room whose other servers are all out of reach, and were never met as residents.

## A witness without a user, and events that were given up

Such a witness counted none of its members' events. No server counted an event that it had stopped sending to a Matrix server.

**Fix.** The witness counts the events that members have handed to it, until a resident shows them, or a replica that has a user. Events that were given up count too.

**Test.** The scenario `witness-without-a-user-deletes-no-undelivered-event`, and `matrix_servers::a_deletion_counts_an_event_that_was_given_up`.

**Cost.** A room needs `--force` if Synapse never stores one of our events, or if the residents show nothing to that witness and a member has spoken last.
