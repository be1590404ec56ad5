# After a heal, a request that changed state back got 200 and made no event

**How it showed.** A server acknowledged the topic X, was cut off, and acknowledged Y. Just after the heal it was asked for X again, and answered with the old event. The topic stayed Y. The same happened to a join after a leave.

**Found by.** A tester of [the fix for own events that a heal passed over](a-heal-passed-over-own-events.md). The bug was older.

**Cause.** A request without a `txn_id` is a retry if an equal event is in force. That was looked up after the chosen parents, which lacked Y.

**Fix.** It is looked up after those parents and our own unmerged events. A first form of this fix [used up due merges](a-check-for-a-retry-used-up-a-due-merge.md).

**Test.** `retrying::a_change_back_is_no_retry_although_a_heal_has_left_the_change_unmerged`.

**Cost.** While our own events are unmerged, such a request resolves one more merge.
