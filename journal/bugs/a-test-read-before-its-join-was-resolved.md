# A test of a lost join failed now and then on a busy machine

**How it showed.** `a_server_whose_join_has_lost_on_another_branch_may_read_why_and_nothing_later` failed in 5 of 24 runs side by side.

**Found by.** Somebody who made or tested the fixes after `9ed6d44`. Who it was is not recorded.

**Cause.** The test's. It imported a join and read at once. An import is acknowledged when it is saved, and until the join is resolved its server may read nothing.

**Fix.** It waits until the room has resolved all its events. That the later message is not shown is checked both before and after that.

**Test.** The same test, which then passed 48 of 48 such runs.

**Cost.** None.
