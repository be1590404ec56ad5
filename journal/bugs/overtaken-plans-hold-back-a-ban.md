# Many overtaken plans held back the server's own bans while a replica was slow or silent

**How it showed.** Twelve planned bans were overtaken at once, and the replica was paused. A further ban, without a `txn_id`, came into force after 44 seconds, and got its 429 after 49.
Before there were plans, it was in force at once, and got the 429 after 5. With 24 plans and a replica half a second away, it took 10 seconds to get 200, and a message half a second.
Nothing was lost, and the wait ended by itself.

**Found by.** Somebody who made or tested the fixes after `9ed6d44`. Who it was is not recorded.

**Cause.** [An overtaken plan had the room's turn for our own state events](a-busy-moderator-lost-acknowledged-bans.md) during its round trips to the replicas. Plans took that turn one after the other,
and each waited for its own timeout. A ban queued behind all that came before it, even if none of them would undo it. A member kept the turn at its outbox while it saved any plan.

**Fix.** The room's turn is gone, since [an overtaken plan is made void](a-last-draft-undoes-bans-that-were-shown.md) instead. A member lets a restriction without a `txn_id` pass the events that wait for their plans, [except restrictions of the same entry](a-remade-kick-lifted-a-ban.md).

**Test.** In `planning`: `no_plan_holds_back_a_ban` and `no_plan_holds_back_a_member_s_ban_and_the_message_comes_after_it`.

**Cost.** The plan that a member's restriction passes becomes void. A member's other events, also a ban with a `txn_id`, still wait for the plans before them, since each cites the one before.
