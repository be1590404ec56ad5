# `audit` says that a sound database lacks a forward extremity, after a purge has deleted an event that lied about its depth

**How it showed.** On a real Synapse a message was less deep than its parent. A purge, which goes by depth, deleted it and kept the parent. `audit` exited with 3, and
named `event_forward_extremities`.

**Found by.** Somebody who made or tested the fixes after `9ed6d44`. Who it was is not recorded.

**Cause.** Nothing that is left builds on the parent, and it is no forward extremity.

**Fix.** None is possible. In another run the deleted message builds on something else, the parent is a forward extremity, and damage takes that row. Only the
message told the two apart, and its ID is a hash. Synapse's other tables do not help: the purge deletes its rows in `event_edges` and `event_auth` too, and makes it a backward
extremity in both runs. One database is sound and the other is not, so the audit takes the safe side and passes neither.

**Test.** `crates/cli/tests/real_rooms/databases.rs`: `a_purged_event_that_was_less_deep_than_its_parent_is_not_missed`, marked `should_panic`.

**Cost.** None.
