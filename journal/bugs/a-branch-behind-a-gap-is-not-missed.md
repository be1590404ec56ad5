# `audit` passes a database that has dropped a branch older than a gap, whose state should have won against a concurrent change

**How it showed.** Two branches set the topic. The one that wins loses its forward extremity, and the other lies between missing events. `audit` exits with 0.

**Found by.** Somebody who made or tested the fixes after `9ed6d44`. Who it was is not recorded.

**Cause.** The branch is less deep than the gap, so it may be an ancestor of the missing events.

**Fix.** None is possible. In another run the missing events build on that branch, and the topic that the present has was set after them, with a slow clock. Then the topic was
simply changed, nothing is lost, and the database is sound. Only the missing events tell the runs apart, since a topic does not cite the one that it replaces.
Where other entries show that they are concurrent, the missing events may have merged them, and a sound Synapse stores whatever outcome it is told.
An entry that went back, and a lost ban or kick,
[are found](a-ban-vanished-behind-a-gap.md).

**Test.** `crates/cli/tests/real_rooms/databases.rs`: `a_topic_that_was_dropped_for_a_concurrent_one_before_a_gap_is_missed`, marked `should_panic`.

**Cost.** None.
