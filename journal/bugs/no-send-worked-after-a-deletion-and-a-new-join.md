# After a deletion on all replicas, a new join succeeded, and then no send did

**How it showed.** Every send got 429, with a reason that named neither the deletion nor the cure.

**Found by.** A model that tested the operator's tools.

**Cause.** The join ended only its own server's deletion.

**Fix.** A server that joins a room which it had deleted tells its replicas, which stop refusing it too. A replica that still refuses a copy names the cure.

**Test.** The scenario `room-works-after-deletion-and-a-new-join`.

**Cost.** One optional field between replicas. After an import, or if the joining server restarts before a silent replica has heard it, that replica takes `--undo`.
