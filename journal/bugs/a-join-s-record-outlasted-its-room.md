# A room that had just been joined was gone after one lost disk, while its join said `resident`

**How it showed.** After the refill the room got 404, and repeating the join got 200 and changed nothing.

**Found by.** A model that tested the replicas.

**Cause.** The join's record reached the replica before the room did, and a finished join fetched nothing.

**Fix.** A finished join that is taken up goes back to before its history, once the replicas are heard and the room is not whole. A request makes a new join if the
finished one has no room.

**Test.** The scenario `joined-room-comes-back-after-a-lost-disk` in `tools/known-issues`.

**Cost.** None.
