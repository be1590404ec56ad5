# A server that left in a partition and joined again was shut out

**How it showed.** B's user left during a partition in which over 1,024 events passed on A, and joined again as it healed. Both showed the user as joined, but A refused B, whose acknowledged messages did not arrive until somebody else spoke.

**Found by.** A tester of the core, under random load.

**Cause.** In a public room an unmerged leave ended a join if it had arrived later. A merge orders the two by their timestamps.

**Fix.** Such a leave ends a join only if it builds on that, or has the later timestamp.

**Test.** `leaving::an_earlier_leave_on_a_far_branch_does_not_end_a_join_that_has_come_first`.

**Cost.** None.
