# A replica whose refill was interrupted says `caught_up: true` without an acknowledged ban

**How it showed.** One of three replicas was wiped, began to pull, and was cut off or paused. Another acknowledged 12,000 events and a ban. Back after 20 seconds, the first
answered without the ban for half a second, with `caught_up: true` and `waiting: 0`. With 150,000 events that lasted 4 seconds.

**Found by.** A tester of the fix for [a restarted replica that stayed unready](a-restarted-replica-chases-the-end-of-a-log.md).

**Cause.** That fix keeps a replica's first answer as the goal of later turns, however old it gets. Each turn begins with a new answer, but what that showed beyond the goal was ignored.

**Fix.** A pull that reaches an old goal notes the newest forward extremities of the latest answer as a gap. The room serves, but is in doubt until they have resolved, or a later sync
finds nothing lacking.

That still gave the older state for a moment, with `caught_up: false`. So a goal also ends when its replica does not answer at all, and the next answer sets a new one. It outlasts a pull that merely fails or is slow.

**Test.** `handing_over::it_does_not_call_its_present_complete_without_what_its_replica_has_named_since`, and in `protocol` `a_goal_stands_until_it_is_reached_or_either_side_starts_over`.

**Cost.** Each time that a replica gives no answer in 5 seconds, the refill has to take what that has got meanwhile too. A server whose own process was paused keeps its goal. It may give the older state, with `caught_up: false`, as one that
was paused after its start does, and signs no fresh time as a witness until then.
