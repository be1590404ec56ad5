# The explanation of the current state left out a ban that the state showed

**How it showed.** A ban lay on a lagging branch. After a member had made more than 256 forward extremities, `entry` showed the ban, and `explain` explained a
state without it.

**Found by.** Somebody who made or tested the fixes after `9ed6d44`. Who it was is not recorded.

**Cause.** With too many extremities `explain` fell back to the chosen parents alone. [The other answers](a-flood-took-a-ban-out-of-the-present.md) had been
given the restrictions.

**Fix.** It explains those parents together with the restrictions in force.

**Test.** `converging::the_explanation_of_a_state_with_too_many_heads_has_a_ban_on_a_lagging_branch`.

**Cost.** None.
