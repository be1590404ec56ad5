# A hung replica's late answer brought back a room that another replica had deleted

**How it showed.** One of three replicas joined a deleted room while the third hung. The operator deleted the room on the second, and got 200. When the third went on, the second held the room again.

**Found by.** A model that tested the replicas.

**Cause.** A join asks each replica for deletions of a moment ago. Whenever one answered, it ended the newest deletion of every replica, also one that had been made since. That came with [the row that names a deletion](a-new-join-missed-a-replica-s-deletion-or-undid-a-later-one.md).

**The first fix** had a replica's answer end only that replica's deletion. A replica that deleted the room again while that one request to it hung, and other requests passed, still lost its deletion.

**Fix.** A join ends only the deletions that it has seen before it is answered. It waits two seconds for the replicas, and no later answer counts.

**What else was weighed.** A late answer could count unless its deletion had seen the join. But a replica that is cut off, and deletes the room after the join, has not seen it. Without clocks, only the join's answer orders the two.

**Test.** The scenarios `hung-replica-s-late-answer-undoes-no-deletion` and `late-answer-undoes-no-deletion-of-the-replica-that-gives-it`.

**Cost.** The join of a deleted room takes two seconds longer while a replica hangs. If that replica's deletion has not reached the joining server, it stands, and its refusal names `--undo`.
