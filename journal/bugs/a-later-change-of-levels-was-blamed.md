# A later change of the power levels was named as the cause of a reset

**How it showed.** A moderator was demoted, and then a third user got a level. The reset blamed the latter.

**Found by.** A model that tested the inspector in a browser.

**Cause.** The cause was the entry that the check had read.

**Fix.** It is the oldest of the successive power levels that forbid the lost event.

**Test.** `the_demotion_is_the_cause_although_the_power_levels_have_changed_again`.

**Cost.** None.
