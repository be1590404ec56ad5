# A renewed ban lost to the ban that it renewed, and both were reset

**How it showed.** A demotion said that it had sent one ban again. In the end the state had no entry for that user. No fault was near.

**Found by.** The promise check's layout `mixed`, seed 642.

**Cause.** A branch from before the ban arrived between the demotion and the renewal. Their merge reset the ban, so the renewal did not cite it. Beside another child of the demotion
the two bans then conflicted, and the one with less power is replayed last, and wins. The next fork from before the ban reset that.

**Fix.** A renewal has the first ban among its `auth_events`, whatever the state of its parents says. So it is always applied after that ban. A renewal on the demotion alone would cite it too,
but a member cannot choose its parents, and the demotion itself may lack the ban.

**Cost.** Its `auth_events` can differ from the state before it, which the rules allow. An event cites one membership of its target, so a kick or an unban that is concurrent with the first ban is cited in place of that.
A join rule cites no earlier one, so in version 12 a fork between the demotion and the renewal brings the moderator's equal one back.

**Test.** `renewed-ban-outlasts-forks-around-its-renewal` in `tools/known-issues`, and a table in `rooms/present/condition.rs`.
