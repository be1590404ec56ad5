# The folder of a restore drill passed for current, if its loss was accepted

**How it showed.** A backup was restored on a spare machine, where `accept-loss` was run. The real server went on, and later died. The spare was started in its place, and listed no loss.

**Found by.** A model that tested the fixes to replicas.

**Cause.** [A fix for returning replicas](a-returning-replica-raised-an-accepted-loss-again.md) counted an accepted loss as a complete refill. That excused every run with a lower count, also one that came after the acceptance.

**Fix.** That fix is undone.

**Test.** The scenario `folder-of-a-restore-drill-is-old-later`.

**Cost.** A returning replica raises an accepted loss again.
