# The retry of a superseded kick lifted the ban

**How it showed.** Bob was banned while the plan of his kick was being saved, so the kick got 403. The same request under the same `txn_id` got 200, and unbanned him.

**Found by.** A tester of the fix for [remade kicks](a-remade-kick-lifted-a-ban.md), which had caused it on residents.

**Cause.** The refusal deleted the void plan, so the retry was a new request, and `leave` after `ban` is an unban.

**Fix.** On residents and members, the void plan of a superseded request stays. Its retries get 403.

**Test.** In `planning`: `a_kick_lifts_no_ban_that_has_overtaken_its_plan` and `a_member_s_kick_lifts_no_ban_that_it_has_shown_meanwhile` now retry.

**Cost.** Each such refusal leaves a row without content in `plans`.

## A request that ended before its plan was saved

**How it showed.** The client of a kick hung up, or the replicas were silent. Bob was then banned, and the retry unbanned him.

**Found by.** A tester of the fix above.

**Cause.** Such a plan was deleted, so that a retry would get the parents of its own time. Nothing was left to say when the kick had been asked for.

**Fix.** The plan of a kick, an unban, power levels, join rules or an ACL stays, redacted and marked `is_unsent`. Its retry makes a new event, unless the first has been superseded. Then it gets 403, and so do all later ones.
Keeping the plan to be followed would have been simpler, but a member refuses such a retry after any change of state.

**Test.** In `planning`: `the_retry_of_a_kick_whose_client_has_hung_up_lifts_no_ban`, and the two after it for a member.

**Cost.** A row in `plans` until a retry succeeds or the room is deleted. An earlier version takes it for a void plan.
Join rules and ACLs do not cite those that they replace, so a member takes an entry for later if it is as deep or as new. A clock that was ahead can thus get such a retry refused.
A request that ends before its event is drafted, or whose row is lost with the disk before a replica has it, leaves nothing, like one that never arrived.

## Retries in their order

**How it showed.** The join rules `public` and then `invite` both timed out. Retried in that order, they got 200 and 403, and the room stayed public. So it went with power levels, and with a ban and its unban.

**Found by.** A tester of the fix above, which had caused it.

**Cause.** The first retry makes a new event, which looked like a later change.

**Fix.** A restriction's first plan names its `predecessors`: the transactions that have plans for the same entry just then. The event of such a transaction does not supersede it, but the entry that this event cites and replaces can.
A ban's plan now stays too. Dating the retried event back would have needed no list, but would have changed its place in the resolution.

**Test.** In `planning`: `the_retry_of_a_restriction_does_not_supersede_one_that_was_asked_for_later`, and the one after it for a member.

**Cost.** The first plan of such a restriction reads through the table `plans`, and names the newest 64 at most. A ban that times out leaves a row.
A kick still gets 403 after another user's retried ban. So can one of two retries that run side by side, like any two requests.

## A ban on a far branch

**How it showed.** A kick timed out during a partition, and the other side banned that user. After the heal the retry lifted that ban.

**Found by.** The same tester.

**Cause.** The check read only the state of the chosen parents, but a new restriction also builds on the restrictions of far branches.

**Fix.** Before a resident makes an event in place of an unsent or void one, it checks the replayed state too.

**Test.** `planning::the_retry_of_a_kick_lifts_no_ban_on_a_far_branch`.

**Cost.** None. An event that keeps its planned parents is still concurrent with a far ban, and the resolution orders the two.
