# `audit` had nothing to put back while the banned user was in the room

**How it showed.** A reset undid a ban, and that user sent another join. The reset was no longer in effect, and had no
repair.

**Found by.** The outside checks of `9ed6d44`.

**Cause.** Any change of the entry counted as the end of a reset.

**Fix.** An undone ban stays in effect until the entry has been a ban again, and an undone kick until it has been a ban
or a leave.

**Test.** `crates/explain/tests/explain/resets.rs`:
`an_undone_ban_or_kick_stays_in_effect_although_its_user_joins_again`.

**Cost.** The search reads that user's later memberships.
