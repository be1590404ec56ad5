# A replica whose refill was interrupted says `caught_up: true` without an acknowledged ban

**How it showed.** One of three replicas was wiped, began to pull, and was cut off or paused. Another acknowledged 12,000 events and a ban. Back after 20 seconds, the first
answered without the ban for half a second, with `caught_up: true` and `waiting: 0`. With 150,000 events that lasted 4 seconds.

**Found by.** A tester of the fix for [a restarted replica that stayed unready](a-restarted-replica-chases-the-end-of-a-log.md).

**Cause.** That fix keeps a replica's first answer as the goal of later turns, however old it gets. Each turn begins with a new answer, but what that showed beyond the goal was ignored.

**Fix.** A pull that reaches an old goal notes the newest forward extremities of the latest answer as a gap. The room serves, but is in doubt until they have resolved, or a later sync
finds nothing lacking. The goal itself stays: dropping it after a failure or a pause would let a slow link or a busy machine bring the chase back.

**Test.** `handing_over::it_does_not_call_its_present_complete_without_what_its_replica_has_named_since`.

**Cost.** Until then the server signs no fresh time as a witness. It still gives the older state, with `caught_up: false`, and writes on it, as one that was cut off and never stopped does.

**Still open.** Before there were goals, such a server gave no state until it had the ban. `tools/known-issues/refills.py` requires that, and is expected to fail.
