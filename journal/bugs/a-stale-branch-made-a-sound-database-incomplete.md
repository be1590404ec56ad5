# `audit` said for ever that a sound database lacked rows, once the admin API had dropped a branch with nothing but a message

**How it showed.** On a real Synapse the admin API dropped a stale forward extremity, and `audit` passed. Later a moderator set the topic and was demoted, with no
fork at all. From then on `audit` exited with 3, and named `event_forward_extremities`.

**Found by.** Somebody who made or tested the fixes after `9ed6d44`. Who it was is not recorded.

**Cause.** [A dropped branch](a-ban-vanished-with-its-forward-extremity.md) counted if a merge with it changed anything. But a merge with any old state can undo
newer entries, which is why that API exists.

**Fix.** It counts only if the merge brings an entry that is not from the present's own past, or if the stored current state differs from the present.
A dropped topic that had lost fairly, and would win after a later demotion, still counts, and rightly: a Synapse with the same events that has kept the branch shows that topic.

**Test.** `crates/cli/tests/real_rooms/databases.rs`: `a_dropped_branch_that_has_set_no_state_is_not_missed`.

**Cost.** One more walk over the events of a room whose dropped branches change the merge, and perhaps a second comparison of its states.
