# A user who asked to join got the refusal of another user of the same server

**How it showed.** Two users of a server asked to join one room at the same moment. The first was refused, and the second got that 403
without anybody having been asked about it.

**Found by.** Somebody who made or tested the fixes after `9ed6d44`. Who it was is not recorded.

**Cause.** A request that finds a join under way waits for its outcome, and took a failure for its own.

**Fix.** If another user's join fails, the request begins one of its own.

**Test.** `member_joins::a_user_who_asks_while_another_is_being_refused_gets_in`.

**Cost.** None.
