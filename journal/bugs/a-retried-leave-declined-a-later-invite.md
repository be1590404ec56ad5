# A retried leave declined a later invite

**How it showed.** A user left with a `txn_id`, and was invited again by a user of the same server, who then left too. A retry of the first leave made a second event, which declined the invite.

**Found by.** A tester of the fix for [servers that have left](a-decline-stayed-on-a-server-that-had-left.md).

**Cause.** The leave was sent through another server before its `txn_id` was looked up.

**Fix.** A leave whose transaction has an event in our copy of the room is answered with that event.

**Test.** `leaving::a_retried_leave_declines_no_later_invite_once_the_server_has_left`.

**Cost.** None.
