# The record of a deleted room's join came back from a replica

**How it showed.** A server joined, was restored from before that, went on without its replica, and deleted the room. When the replica returned, the server gave that join as `resident` again.

**Found by.** The test of short sequences in `store/tests/deleting.rs`.

**Cause.** A deletion leaves no trace for a join that its disk does not have.

**Fix.** A join or an assumption of a room that the operator has deleted on this disk waits for the replica's last row. If the room is still deleted then, the row is deleted under a higher version, so that the replica forgets it too.

**Test.** `a_deletion_also_ends_a_join_that_is_handed_back_later`, and the scenario `deletion-ends-a-join-that-comes-back`.

**Cost.** None.
