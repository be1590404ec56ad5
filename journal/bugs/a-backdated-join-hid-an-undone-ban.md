# `audit` reported no reset when a banned user undid the ban by a backdated join

**How it showed.** A moderator banned a user and was later demoted. The user sent a join on a parent from before the ban.
The merge refused the ban and kept that join. `audit` and `explain` named no reset, and `audit` exited with 0.

**Found by.** Somebody who made or tested the fixes after `9ed6d44`. Who it was is not recorded.

**Cause.** The ban and the join were two concurrent changes of one entry, of which one has to lose, and that was never
counted. But the target of a ban needs no power to write such a change, so it could choose to hide any undone ban.

**Fix.** A ban or a kick also goes backwards if it loses to a branch on which nothing as severe, since the fork, passes
the merge's own checks. A second ban that does is therefore no loss, also if it has been lifted since, and neither is a user's own leave beside a kick.

**Test.** `crates/explain/tests/explain/resets.rs`:
`a_ban_or_kick_that_gives_way_to_its_user_s_own_backdated_event_is_undone`,
`a_former_moderator_s_backdated_ban_and_unban_do_not_hide_an_undone_ban` and
`a_removal_that_another_branch_has_made_too_is_not_undone`.

**Cost.** More is reported: also a kick that loses to an honest change of profile, after which its user is still in the room.
A merge of over 256 different states is not traced, so there every ban or kick that loses to another membership is listed.
