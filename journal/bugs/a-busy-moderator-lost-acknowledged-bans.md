# A planned demotion still undid the server's own acknowledged bans, if they kept coming or overtook a retry

**How it showed.** A moderator banned users from eight clients, and was demoted under a `txn_id` on the same server. In four such rounds, 25 bans that had got 200 were undone.
One ban was enough if it came while the retry of a demotion was saving its plan again, on a resident and on a member.

**Found by.** Somebody who made or tested the fixes after `9ed6d44`. Who it was is not recorded.

**Cause.** [An overtaken plan](a-planned-demotion-undid-a-ban.md) was drafted again three times, and then went ahead. A retry was checked before its round trip to the replicas, and not after.
A member compared states while its own acknowledged events could still be in the outbox, and did not check a user's own leave.

**Fix.** Once a plan has been overtaken, our users' other state events in that room wait until it has entered. Messages do not wait. A retry is checked in the job that admits it.
A member checks a restriction or a leave as it enters the empty outbox. A retry hint alone would have let a moderator put off their own demotion for ever.

Other servers' events did not wait, and after three drafts the plan went ahead of them. That [undid bans which this server had shown](a-last-draft-undoes-bans-that-were-shown.md),
and [many overtaken plans held back a ban](overtaken-plans-hold-back-a-ban.md). So void plans have replaced both the new drafts and the wait.

**Test.** In `planning`: `a_moderator_who_overtakes_every_draft_of_a_demotion_loses_no_ban_and_is_demoted`, `a_retry_of_a_demotion_undoes_no_ban_that_overtakes_it`,
`a_member_s_retry_of_a_demotion_undoes_no_ban_that_overtakes_it` and `a_member_s_late_retry_of_a_leave_undoes_nothing_and_a_new_transaction_leaves`.

**Cost.** A member's late retry of a leave needs a new `txn_id` if the state has changed.
