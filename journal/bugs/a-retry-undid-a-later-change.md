# After a lost disk, the retry of a change that had been in force already undid a later one

**How it showed.** A user was banned, and banned again under another transaction ID, which was answered with the first event. The ban was lifted, and the server lost its disk.
A retry of the second request banned the user anew. A member that became a resident in between did the same without any loss.

**Found by.** Somebody who made or tested the fixes after `9ed6d44`. Who it was is not recorded.

**Cause.** Transaction IDs come back in the events that carry them, and no event carried the second.

**Fix.** A request with a new transaction ID makes an event of its own, even if an equal one is in force. At first a user's own membership
[was an exception](a-retry-of-a-join-undid-a-leave.md).

**Test.** `sending::a_late_retry_of_a_change_that_was_in_force_already_undoes_nothing_after_a_lost_disk`.

**Cost.** Such a request adds an event that changes nothing, or gets 403 if the rules forbid that, as they do a second leave. Requests without an ID are answered as before.
