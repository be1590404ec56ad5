# A server that joined a room again pulled a backdated join from a banned server

**How it showed.** C had been a member and had left. A banned B and closed the room. C joined again, and its history stalled before the ban. It pulled a
second user's join from B and passed it on, and B read new messages.

**Found by.** Somebody who made or tested the fixes after `9ed6d44`. Who it was is not recorded.

**Cause.** A room with part of its history trusted the servers in that part once its own join was there. That was its earlier join.

**Fix.** If the operator has chosen a contact, such a room pulls only from its join contacts and its replicas until it is whole.

**Test.** `reading::part_of_a_history_that_has_our_join_makes_no_server_in_it_a_source`.

**Cost.** If all contacts and all whom they have named vanish just after our join has been fetched, the join needs another `via`, as it would a moment earlier.
