# After a burst of merges with ancient parents, a restarted replica stayed unready for minutes

**How it showed.** A replica that had been down for 70 s was not ready 110 s after its start.

**Found by.** The outside checks of `9ed6d44`.

**Cause.** It had to work out all the merges that the other replica had resolved meanwhile, and between those it gave each hostile address
its turn, for events that it did not need.

**Fix.** While a room is behind, only its pull asks for large merges. Waiting merges are [limited in
work](a-second-of-sending-left-hours-of-merges.md), so a burst leaves the other replica only a few to resolve.

**Test.** `exhausting::a_room_that_is_catching_up_spends_no_time_on_merges_that_it_does_not_need_for_that`.

**Cost.** The state at a remote server's large merge is 503 until the room has caught up, unless a replica has that merge too.
