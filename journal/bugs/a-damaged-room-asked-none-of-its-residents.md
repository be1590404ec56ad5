# A room that all replicas had lost waited for ever, although another resident had it whole

**How it showed.** Two replicas lost the file of a room that they had created. A third server was a resident, and running. Both stayed `joining`, and gave 503 for good.

**Found by.** Somebody who made or tested the fixes after `9ed6d44`. Who it was is not recorded.

**Cause.** The loss counted as made good as soon as the replicas had heard each other, and [the room became partial](losing-the-list-made-half-a-room-whole.md). A partial room takes history only from its contacts and from the servers that its state names, and this one had neither.

**Fix.** The residents that `server.db` remembers become the room's contacts. Before that they get 10 seconds to hand over, as after a loss without replicas, so that the first to answer does not decide alone.

**Test.** `catching_up::replicas_that_have_both_lost_a_room_s_file_get_it_back_from_a_resident_that_returns_later`.

**Cost.** Such a start takes 10 seconds longer. If every honest resident is silent for that long, one that lies can pass a part of the room off as whole, as it can to a server without replicas.
