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
