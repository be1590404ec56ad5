# The retry of a superseded kick lifted the ban

**How it showed.** Bob was banned while the plan of his kick was being saved, so the kick got 403. The same request under the same `txn_id` got 200, and unbanned him.

**Found by.** A tester of the fix for [remade kicks](a-remade-kick-lifted-a-ban.md), which had caused it on residents.

**Cause.** The refusal deleted the void plan, so the retry was a new request, and `leave` after `ban` is an unban.

**Fix.** On residents and members, the void plan of a superseded request stays. Its retries get 403.

**Test.** In `planning`: `a_kick_lifts_no_ban_that_has_overtaken_its_plan` and `a_member_s_kick_lifts_no_ban_that_it_has_shown_meanwhile` now retry.

**Cost.** Each such refusal leaves a row without content in `plans`.
A request that ends before its plan is saved, because its client hangs up or the replicas are silent, still leaves nothing. Its retry is a new request, and lifts a ban that came between the two. No fix was tried for that. `tools/known-issues/timeouts.py` shows it, and is expected to fail.
