# After a restore, a member sent a retried message twice

**How it showed.** A member's folder was put back, and its own later message came back through the feed. A retry under that message's `txn_id` made a second
event.

**Found by.** The outside checks of `9ed6d44`.

**Cause.** Only residents read the hash of the ID from events that come back.

**Fix.** A member lists each of its own events that enters its timeline. It cannot know whether its folder is old. So after any start it takes an unknown ID for
a new one only once it has fresh heads, and no gap in what has happened since its join.

**Test.** `sending::a_transaction_id_outlasts_an_old_disk`.

**Cost.** After a start, a send with a new `txn_id` waits or gets 503 until the member has caught up. It has since come to [ask its witnesses instead](a-member-that-joined-again-sent-a-retry-again.md).
