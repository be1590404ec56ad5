# Without a `txn_id`, a retry that timed out made the next one a second event

**Found by.** A model that tested the replicas. It paused one, and gave its client a time-out below `copy_timeout_ms`.

**Cause.** A retry took the refused event out of the server's memory, and only a second refusal put it back. A dropped request did not.

**Fix.** Each try holds an `Attempt`, which puts the event back when it is dropped, unless it has ended the request. Sends on residents and members, and new rooms, use it.

**Test.** The scenario `equal-request-continues-although-a-retry-has-timed-out`.

**Cost.** None.
