# A replica that was put back on the list deleted a restored room, with its newer events

**How it showed.** A room was deleted on two replicas. One was taken off the list, and the other restored from before the deletion. It acknowledged new events. When the first was listed again, the room and those events went from every disk.

**Found by.** A model that tested the operator's tools.

**Cause.** Whether a room was deleted was one copied row, and the higher version won. A restored room outranked the deletion only if `accept-loss` had written that row anew, which it did only while a replica was awaited, and only for held rooms.

**Fix.** A deletion ends only what it has seen (`store/src/marks.rs`). Each join, import, posted room and undo gives the room a random mark. A deletion ends all marks so far, and a room with another one is not deleted. Marks and endings are rows of their own, which are never replaced or pruned. Four things complete that:

- Once the replicas are heard or given up, every held, joined and parked room gets a new mark if there has been a loss, another list of replicas, or a replica that was given up. Any room that comes after that is marked as it comes. That is before any of them serves.
- A room's file has its marks too, and is read before a handed-back deletion removes it. So damage to `server.db` costs no intact file.
- A deletion that spares the room also spares its join and its assumptions.
- `delete-room` waits for the replicas' rows. On that disk it also ends the older marks that come back later. Only this looks at versions, and a wrong clock then means that the room must be deleted twice.

**What else was weighed.** Sparing any room that has taken events since would let one remote message cancel a deletion. Marking at `accept-loss` alone misses a loss that residents end, and a room that a third replica hands over later.

**Test.** `store/tests/deleting.rs` plays all short sequences of deleting, undoing, restoring and returning, with wrong clocks. Also the scenario `returning-replica-deletes-no-restored-room`.

**Cost.** Store format 6. One small row for each room and each loss, which stays for good. A room with which the server has gone on after a loss must be deleted again. `delete-room` gets 503 while a replica is awaited.
