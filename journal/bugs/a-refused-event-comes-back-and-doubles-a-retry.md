# A retry after a lost disk makes a second event, if only another resident had the first

**How it showed.** A server that was cut off from its replica refused a message for want of a copy, but had passed it on to another resident. It lost its disk, and refilled while that resident was paused. The client's retry made a second event, and then the first came back.

**Found by.** Somebody who made or tested the fixes after `9ed6d44`. Who it was is not recorded.

**Cause.** An event is stored and shared first, and copied second. After the refill the server and its replica have the same bytes as if the first try had never arrived. Gossip that is still on its way to a replica has the same effect, since [only copies carry a ticket](a-late-copy-doubled-a-retry.md).

**Fix.** The retry makes the same event. Before an event with a transaction ID enters its room, `copies` replicas save it as a *plan*, in a row that they pass on
to nobody. They do so only once they have its ancestors, so a plan whose ancestors are lost shows that its event never left. A retry that finds a plan and no event takes the event from it.
An invite of another server's user has a plan even without replicas, since that server gets it before the room does. The plan is deleted once the event has its copies, and a redaction
erases one that is left. At first a plan had no content, which the retry was to supply. But a retry gets the first event whatever its own content, and the promise check saw 400s.

A member had the same gap, for an event that fewer than `threshold` witnesses had. If it has replicas, they save its plans too. It follows one only if its witnesses have the event's parents, and [otherwise says so](a-retry-whose-parent-was-lost-waited-for-ever.md).

Withholding stored events from everybody but the replicas would have done too, but has to hold in gossip, pulls, feeds, followers and the choice of parents alike.

**Test.** `retrying::a_retry_after_a_lost_disk_makes_the_very_event_that_no_replica_had` and `sending::a_member_with_a_replica_makes_the_very_event_again_that_no_witness_lists`.
`retrying::a_redaction_erases_the_plan_of_an_event_that_was_never_acknowledged` shows the erasure.

**Cost.** With replicas, a send with a `txn_id` takes a second round trip to them, and two more writes at each end. While too few are in reach it makes no event at all, so even a ban takes
no effect until they are back, unless it is sent without an ID. That holds for a member with replicas too, which did not need them to send. A resident's sends that overlap no longer cite each other, [unless one would undo the other](a-planned-demotion-undid-a-ban.md). `server.db` is scrubbed once a second while such sends go on. A replica erases its copy of a plan only once its owner has told it.
`server.db` has the new table `plans`, in which [a row stays](plans-stayed-behind.md) if its event was never made and its request is never repeated. `records/changed` has two new fields.

Messages with a `txn_id` were timed on a server with one replica, before and after, in turns. These were builds for tests, in six runs on a machine with two to six times more work than cores.

| | Without plans | With plans |
|---|---|---|
| One client, median of 200 | 5 to 26 ms | 9 to 69 ms |
| 32 clients, messages a second | 406 to 1,300 | 51 to 511 |
| Parents of those messages, on average | 1 | 14 to 15 |
| Forward extremities afterwards | 1 | 1 to 9 |

Within a run, one send took 1.7 to 2.7 times as long, and **throughput fell by a factor of 2.5 to 9**, most when the machine was busiest. By reading, that is because a room commits many events at once, and `server.db` each row by itself.
