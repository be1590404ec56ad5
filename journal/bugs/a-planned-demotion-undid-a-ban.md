# A demotion that had waited as a plan undid a ban that was acknowledged meanwhile

**How it showed.** A moderator was demoted under a `txn_id`. While the replica was saving that [plan](a-refused-event-comes-back-and-doubles-a-retry.md), the moderator banned a user, on the same server.
Both requests got 200, and the user was in the room again. It also happened if the server crashed after saving the plan, and the demotion was retried any time later, on a resident and on a member.
A member also gave 200 for the planned message of a user who had been banned since, if another user was talking.

**Found by.** Somebody who made or tested the fixes after `9ed6d44`. Who it was is not recorded.

**Cause.** A planned event keeps its parents, so it forks from all that comes before it enters the room. The resolution applies the demotion first, and then drops the ban.
A member left the check of a retry to its witnesses, and they take any event that a later one in the outbox cites.

**Fix.** A resident checks the state events that have come since against planned power levels, join rules, bans, kicks and leaves. If one fails, a new plan [is made void](a-last-draft-undoes-bans-that-were-shown.md) and its event is made anew, since it cannot have left.
The plan of an earlier request may have left, so its retry gets 403.
A member cannot list those events, and refuses the retry of a restriction if the state has changed at all. It checks every retry against its present state.

**Test.** In `planning`: `a_demotion_undoes_no_ban_that_was_acknowledged_while_its_plan_was_being_saved`, `a_late_retry_of_a_demotion_is_refused_only_if_it_would_undo_something`,
`a_member_s_late_retry_of_a_demotion_undoes_no_ban` and `a_member_refuses_the_late_retry_of_a_user_who_has_been_banned_since`.

**Cost.** Such a retry needs a new `txn_id`. So does one that more than 1,024 state events rest on. A void plan is another round trip to the replicas.
