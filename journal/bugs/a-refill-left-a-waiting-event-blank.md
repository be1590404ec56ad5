# A refill left a waiting event blank, although a replica had its content

**How it showed.** Three replicas held a redacted copy of a message that waited for its parent. The whole event was acknowledged with one copy. Its two holders lost their disks one after the other, and the content was gone.

**Found by.** A tester of the core.

**Cause.** Replicas compare waiting events by ID. After a loss each replica was asked for whole copies, but only of resolved events.

**Fix.** It is asked for those of the acknowledged waiting events too.

**Test.** `handing_back::the_content_of_a_waiting_event_comes_back_from_the_replica_that_has_it`.

**Cost.** After a loss, the waiting events are read from disk once for each replica.
