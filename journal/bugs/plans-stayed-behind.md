# Plans stayed for good, and a replica kept redacted words in one

**How it showed.** Clients hung up while a replica was paused, and each left a [plan](a-refused-event-comes-back-and-doubles-a-retry.md) on both servers, with words that were never sent and so could not be redacted.
A replica that was cut off during 560 sends kept the plan that it had held, also after its event was redacted.

**Found by.** Somebody who made or tested the fixes after `9ed6d44`. Who it was is not recorded.

**Cause.** Only a request that ran to its end deleted a plan. And a server remembers only its last 256 deletions of plans, so the replica never heard of that one.

**Fix.** A new plan is deleted if its client hangs up while it is being saved. If a plan's event is in its room, the server has it copied and deletes the plan, without waiting for a retry.
A server that has deleted many rows since it last reached a replica takes all that replica's rows back, and so deletes such plans anew.

**Test.** `planning::a_client_that_hangs_up_leaves_no_plan_behind`, `planning::a_replica_that_has_missed_many_deletions_erases_its_plans_all_the_same` and
`retrying::the_plan_of_a_refused_event_goes_once_that_has_its_copies_although_nobody_retries`.

**Cost.** A plan still stays until it is retried or its room is deleted, if another server may have its event and no room here does: after a crash, a failed invite or a member's failed request. A retry needs it, and an ID never expires. That is one row for each `txn_id` of our own clients, where a success would have left an event. Looking at 1,000 such rows each second took 4% of a core in a debug build.
Backups have the plans of their moment.
