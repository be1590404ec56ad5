# An earlier leave kept a member from passing a vanished ban on

**How it showed.** A second user of each witness had joined and left. The member then moved to a ban whose holders vanished, and stayed stale and read-only although it had the copies.

**Found by.** A model that tested members. [An earlier fix](a-vanished-witness-pins-a-restarted-member.md) had added the rule.

**Cause.** A witness got no copies if any of them was a leave or a ban of any of its users, however old.

**Fix.** The state that the witness has just signed decides. If that proves a joined user and has all such removals, it gets the whole branch. If it lacks one, the witness gets only that and its ancestors, which a removed server may read too.

**Test.** The scenario `earlier-leave-keeps-no-vanished-ban-from-a-witness`. `member-passes-nothing-on-to-a-banned-witness` shows the other side.

**Cost.** Three more requests, and five seconds for each removal that the witness lacks.
