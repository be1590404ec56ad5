# A resident's late retry lifted a later ban, and so did a slow invite and a crowd that overtook a plan

**How it showed.** In each case the request got 200.

1. A crash left only the plan of a moderator's kick, and the admin then banned that user. The retry lifted the ban. A retry of power levels undid a demotion likewise.
2. While the invited server signed an invite, a moderator banned a user and was demoted. The ban was gone.
3. A hundred forks arrived while the plan of a moderator's ban was being saved. That moderator's earlier ban was gone.

**Found by.** A tester of the fix for [overtaken plans](a-last-draft-undoes-bans-that-were-shown.md).

**Cause.** Nothing looked at the entry under a plan's own key, and the resolution applies the sender with less power last. An invite was not checked at all once it was signed.
And a crowd was [merged](a-resident-s-ban-in-a-crowd-undid-bans.md) only before the plan.

**Fix.** A plan whose entry has been [superseded](a-remade-kick-lifted-a-ban.md) counts as undoing it. Residents and members check a signed invite as they check a plan. A crowd is merged again once a plan is void.

**Test.** In `planning`: `a_kick_lifts_no_ban_that_has_overtaken_its_plan`, `a_moderator_s_late_power_levels_undo_no_demotion_and_cannot_stop_one`, `an_invite_that_is_signed_late_undoes_no_ban`,
`a_member_s_invite_that_is_signed_late_undoes_no_ban` and `a_crowd_that_overtakes_the_plan_of_a_moderator_s_ban_is_merged_first`.

**Cost.** Such an invite gets a retry hint, or 403 if it has a plan. A hostile invited server can send it into the room all the same, as it can any event on old parents.

## What that fix left

A tester has shown that the invited server went on listing a refused invite. It now [asks the inviter](ended-invites-come-back.md). The test is `planning::an_invite_that_its_own_server_has_refused_is_not_listed`.

The check and the admission of an invite were two steps, so a ban and its moderator's demotion could both fall between them. That was only read, and no test can hold a request there.
A resident now does both in one job. A member does both in one turn with an empty outbox, also for a retried plan. Its other events wait while it asks its witnesses, which it does only if a restriction has come meanwhile.
