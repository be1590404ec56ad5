# A member's scrollback token in a wide fork got 400 after a restart

**How it showed.** A client paged back into a fork of 500 branches, and the member restarted. The client's token no longer worked.

**Found by.** Somebody who made or tested the fixes after `9ed6d44`. Who it was is not recorded.

**Cause.** A place with over 400 branches does not fit into a token, which only names it. The member kept those places in memory.

**Fix.** It keeps them in its database.

**Test.** `member_timelines::scrolling_back_through_a_wide_fork_loses_nothing`.

**Cost.** The table `member scrollbacks`, of about 8 MiB a room at most, and a write for each page in such a fork. The oldest places still give way to newer ones, and their
tokens then get 400.
