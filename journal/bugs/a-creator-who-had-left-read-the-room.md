# A creator who had left a private room could read it whenever it liked

**How it showed.** Its server sent a new join whose only parent was the create event. In a room of over 1,024 events that join
stayed unmerged for some seconds, in which the server could read everything.

**Found by.** The outside checks of `9ed6d44`.

**Cause.** Rule 5.3.1 passes such a join in any state, so it counted as an unmerged join that passes against the present.

**Fix.** Checks against the present apply that rule only while the creator has no membership. Verdicts are as they were.

**Test.** `reading::a_creator_who_has_left_does_not_get_in_by_a_second_first_join`.

**Cost.** None.
