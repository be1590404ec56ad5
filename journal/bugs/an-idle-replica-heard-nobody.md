# A replica without a user said `caught_up: false` while its room was unloaded

**Cause.** Such a replica may not read from the room's other servers, and relies on whom its replicas have heard. They passed that on in a room's own sync, and not in the one exchange for all idle rooms.

**Fix.** That exchange now names the servers that were heard, each with runs of places in the list that both sides keep. One question confirms all rooms that a server shares, so there are few runs. Listing room IDs would have cost about 60 bytes a room in every round.
The times are read before the rooms are compared, since a server that is heard later may have brought events.

**Test.** `idle_rooms::a_replica_without_a_user_is_told_who_was_heard_while_its_room_is_unloaded`.

**Cost.** A room is loaded if its evidence is running out, and the replica names a server that it has not looked up in its state yet.
