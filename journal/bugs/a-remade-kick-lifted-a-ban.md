# A member's overtaken kick was made anew as an unban, and overtaken power levels undid a demotion

**How it showed.** A member's user kicked Bob under a `txn_id`, and then banned him without one. Both got 200, and Bob ended unbanned. So he did if another server had banned him meanwhile.
Power levels under a `txn_id` undid a later demotion in the same way.

**Found by.** A tester of the fix for [overtaken plans](a-last-draft-undoes-bans-that-were-shown.md), which had caused it.

**Cause.** A restriction without a plan passed all earlier requests. An event whose plan was void was then made on top of whatever had overtaken it, and `leave` after `ban` is an unban.

**Fix.** A member's restrictions of one entry keep their order. And on members and residents, a void plan's request gets 403 if its entry has been *superseded*: a kick or an unban by a ban,
and power levels, join rules or an ACL by those of a user with more power, or by newer ones of a user with as much.

Refusing after any change would let a user stop its own kick by changing its name, and a moderator its own demotion by changing the power levels.

**Test.** In `planning`: `a_member_s_kick_and_its_later_ban_of_that_user_keep_their_order` and `a_member_s_kick_lifts_no_ban_that_it_has_shown_meanwhile`.

**Cost.** A member's ban waits for an earlier kick of the same user, and a demotion for earlier power levels, also while those wait for replicas. A superseded request gets 403 where it got 200.
Power levels still replace those that a user with less power has sent meanwhile, as they would without a `txn_id`.
