# A pushed knock and its withdrawal behind a far leave got 503 for as long as the room was quiet

**How it showed.** A user left on a parent that was 1,100 events old. Its server pushed a knock and its withdrawal in one transaction. Every retry for 130 seconds
got 503, also after a restart. In a run in which a local user spoke and the server was restarted, a later retry succeeded. Nothing is acknowledged, so nothing is lost.

**Found by.** Somebody who made or tested the fixes after `9ed6d44`. Who it was is not recorded.

**Cause.** The leave made its server a stranger at once, but the stranger's memberships were checked against the chosen parents, which still had the user as joined. So the knock was refused.
The withdrawal passed, but lacked its parent, and [a stranger's leave brings no ancestors](a-knock-brought-a-backdated-join.md). A join passed too, as a change of profile.

**Fix.** A stranger's membership is checked after its user's unmerged leave, and may rest on unmerged knocks and own leaves. Where the room takes no knocks, both events are refused for good.

**Test.** `reading::a_knock_and_its_withdrawal_behind_a_far_leave_are_judged_at_once` and `a_join_beside_a_far_leave_does_not_pass_for_a_change_of_profile`.

**Cost.** None.
