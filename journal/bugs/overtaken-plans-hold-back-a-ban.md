# Many overtaken plans hold back the server's own bans while a replica is slow or silent

**How it showed.** Twelve planned bans were overtaken at once, and the replica was paused. A further ban, without a `txn_id`, came into force after 44 seconds, and got its 429 after 49.
Before there were plans, it was in force at once, and got the 429 after 5. With 24 plans and a replica half a second away, it took 10 seconds to get 200, and a message half a second.
Nothing was lost, and the wait ended by itself.

**Cause.** [An overtaken plan has the room's turn for our own state events](a-busy-moderator-lost-acknowledged-bans.md) during its round trips to the replicas. Plans take that turn one after the other,
and each waits for its own timeout. A ban queues behind all that came before it, even if none of them would undo it.

**Fix.** None yet, and none was tried. Two ideas: let only those events wait that a queued plan would undo, or give all queued plans a retry hint once one has timed out.

**Test.** `overtaken-plans-hold-back-no-ban` in `tools/known-issues/plans.py`, which is expected to fail.

**Cost.** None.
