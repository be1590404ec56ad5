# After a heal, a request that changed state back got 200 and made no event

**How it showed.** A server acknowledged the topic X, was cut off, and acknowledged Y. Just after the heal it was asked for X again, and answered with the old event. The topic stayed Y. The same happened to a join after a leave.

**Found by.** A tester of [the fix for own events that a heal passed over](a-heal-passed-over-own-events.md). The bug was older.

**Cause.** A request without a `txn_id` is a retry if an equal event is in force. That was looked up after the chosen parents, which lacked Y.

**Fix.** It is looked up in the state on which a new event would build.

**Test.** `retrying::a_change_back_is_no_retry_although_a_heal_has_left_the_change_unmerged`.

**Cost.** Such a retry works out the parents of a new event, as a first request does.
