# An invite after a leave turned the join into one that had been resolved away

**How it showed.** A user left and was then invited or banned. Its join turned from `left` to `resolved_away`, and once its server was out of the room, the state got 503 for good.

**Found by.** A tester of the clients and connectors.

**Cause.** The kind of a withdrawal was read from the user's present entry and the one before it.

**Fix.** It is read from the event that has ended the join, among the user's last 256 memberships.

**Test.** `leaving::an_invite_after_a_leave_does_not_make_the_join_a_lost_one`.

**Cost.** None.
