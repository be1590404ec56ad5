# A resident signed a restricted join for a user whose ban it held

**How it showed.** A member of a space sent 1,100 messages while it was being banned elsewhere. The resident showed the ban, and
35 seconds later still authorised that user's join of a room that is restricted to the space.

**Found by.** The outside checks of `9ed6d44`.

**Cause.** The user's membership of the space, and the room's join rules, were read from the state of the chosen parents alone.

**Fix.** Both ask the present: `Present::is_joined` obeys unmerged bans, kicks and leaves, and a room must be allowed by the
merged and by the unmerged join rules.

**Test.** `reading::a_ban_or_a_leave_that_is_not_merged_stops_a_restricted_join` and `join_rules_that_are_not_merged_stop_a_restricted_join`.

**Cost.** None.
