# The record of a deleted room's join can come back from a replica

**How it showed.** A server joins, is restored from before that, goes on without its replica, and deletes the room. When the replica returns, the row of the join is stored again. That was seen in the store alone, and not on running servers.

**Found by.** The test of short sequences in `store/tests/deleting.rs`.

**Cause.** A deletion leaves no trace for a join that its disk does not have.

**Fix.** None has been tried.

**What else was weighed.** Such rows could wait for the replica's last one, as deleted joins do, and be dropped if the room is then deleted.

**Test.** `a_deletion_also_ends_a_join_that_is_handed_back_later`, marked `should_panic`.

**Cost.** None.
