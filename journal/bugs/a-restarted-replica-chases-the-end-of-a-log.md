# A restarted replica stays unready while the others take events as fast as it fetches them

**How it showed.** In `roomstate-lab faults` on the full room, on an overloaded machine, a resident that had been restarted pulled for 17 minutes and was never
ready. After about three it had all that its replicas had held at its start. Nothing was lost or wrong.

**Found by.** `roomstate-lab faults`.

**Cause.** A pull ends after a turn of 20 seconds, and the next one aimed at the length that the replica's log had by then. And a replica that had handed
over kept the room's one large transfer from the others for minutes, if it was ahead again and had been the fastest.

**Fix.** The replica's first answer stays the *goal* of later turns, with its length, its forward extremities and its word on being whole. The goal ends when it is
reached, when the replica names another run or has read the room from disk again, and when our own wait starts over.

An event that only waits at the replica may have been acknowledged too, and may resolve beyond that length. So the waiting events are now taken first, and the goal is
asked for after that. This replaces the second reading of the log. A server that has handed over leaves the transfer to a replica that is awaited.

**Test.** `handing_over::a_restarted_server_does_not_wait_for_what_its_replica_has_got_since_it_asked`. In `protocol`, `a_goal_stands_until_it_is_reached_or_either_side_starts_over`
and `a_replica_that_has_handed_over_leaves_the_transfer_to_one_that_is_awaited`. `handing_over::it_does_wait_for_an_event_that_has_resolved_there_since` guards what already held.

**Cost.** A server may be ready while it lacks much of what its replicas have taken since its start, as one that never stopped may.
