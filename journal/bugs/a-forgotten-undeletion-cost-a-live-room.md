# On a server with over 4,096 rooms, a replica that had been away deleted a live room

**How it showed.** A deletion was undone, or overruled by `accept-loss`, while a replica was away. The server then got 4,400 further rooms. When the replica returned, the room was deleted with its acknowledged events.

**Found by.** Two models, which tested the replicas and the operator's tools.

**Cause.** That a room was wanted was stored as the deletion of a row, and only the newest 4,096 deletions of a table are remembered. Every join and every posted room made one.

**Fix.** [A deletion ends only the marks that it has seen](a-returning-replica-deleted-a-restored-room.md). Those are never forgotten. Aliases, invites and joins are still pruned, so each table remembers the newest deletion that it has forgotten. A disk that has lost nothing takes no older row back, and deletes it again.

**Test.** In `store/tests/deleting.rs`: `a_room_stays_wanted_after_thousands_of_others` and `a_row_whose_deletion_is_forgotten_does_not_come_back`. Also the scenario `long-absent-replica-brings-no-deletion-back`.

**Cost.** None beyond that of the marks.
