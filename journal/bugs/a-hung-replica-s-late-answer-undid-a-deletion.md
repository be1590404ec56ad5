# A hung replica's late answer brought back a room that another replica had deleted

**How it showed.** One of three replicas joined a deleted room while the third hung. The operator deleted the room on the second, and got 200. When the third went on, the second held the room again.

**Found by.** A model that tested the replicas.

**Cause.** A join asks each replica for deletions of a moment ago. Whenever one answered, it ended the newest deletion of every replica, also one that had been made since. That came with [the row that names a deletion](a-new-join-missed-a-replica-s-deletion-or-undid-a-later-one.md).

**Fix.** A replica's answer ends only that replica's deletion.

**Test.** The scenario `hung-replica-s-late-answer-undoes-no-deletion`.

**Cost.** None.

**What remains.** By reading, a replica that deletes the room again while that one request to it hangs, and other requests pass, still loses its deletion.
