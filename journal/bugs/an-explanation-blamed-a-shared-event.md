# An explanation blamed an event that both branches share

**How it showed.** Dan demoted Bob before a fork. On one branch Alice promoted Bob, who banned Carol. On the other she changed an unrelated level. The inspector and `audit` said that the ban was undone "because Dan demoted Bob on another branch".

**Cause.** To find the change that first forbade the lost event, the search went back through the power levels for as long as they forbade it, and did not stop at the fork.

**Fix.** It stops at the first power levels that led to the state before the lost event.

**What else was weighed.** The power levels that the lost event cites cost no look-up of an old state, but its sender may cite older ones than its branch had.

**Test.** `a_demotion_from_before_the_fork_is_not_the_cause`, and a property over 300 hostile rooms. That property holds for power levels only. In 1 of 370 causes, a membership had overruled an event that the lost one cites, and was merged before the lost one was sent. It is the true cause.
