# A server whose join had lost on another branch never learnt of it

**How it showed.** By reading, and then in a run. B joined on one side of a partition, while the other side made the room invite-only and sent 1,300 messages. After
the heal the other servers did not have B's user in the room. B still did, and its join was not withdrawn.

**Found by.** Somebody who made or tested the fixes after `9ed6d44`. Who it was is not recorded.

**Cause.** A server that is out may read up to what removed it. That was found from its entry in the present state, or noted when a merge took the entry
away. This join was on a branch that the others left or never chose, so there was neither, and B was given nothing.

**Fix.** A server with an accepted join and nothing else to read gets the rule that closed the room, or an earlier ban or ACL of it. A join can be
backdated, so this holds only for a room that is or was public, and gives nothing from after it was closed.

That left out a server that had been in the room before, and a room that was never public. Letting those read further was rejected: a removed server could then widen
what it reads, by handing a join to a resident that lags. They now [take the others' word](a-join-that-no-server-of-the-room-took-stood.md), and withdraw the join.

**Test.** `member_joins::a_server_whose_join_has_lost_on_another_branch_may_read_why_and_nothing_later` and `a_server_whose_join_has_crossed_an_acl_may_read_that_and_nothing_later`.
For the rest, `lost_joins::a_second_join_that_has_lost_to_a_far_closing_is_withdrawn` and `an_invited_join_that_has_lost_to_a_far_ban_is_withdrawn`.

**Cost.** A server that gets a backdated join into a room can read the part of it that was public, up to its ban if it has one. No resident takes such a join from that server itself,
unless it passes there now.
