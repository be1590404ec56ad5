# A further user's join was judged by the copy of a room that its server had left

**How it showed.** After a server's last user had left, `POST join` for another of its users gave 200 although that user was banned, or 403 although that user was invited. That lasted for a second, and for good after a second join with `until: verified`.

**Found by.** A tester of the clients and connectors.

**Cause.** A request of another user trusted the first join's status, which follows the room only later. If the room was held before the join, it took over from the member at once, and nobody watched that join until stage 3, which never came.

**Fix.** The request asks the room whether this server is still in it, and otherwise makes a new join. A join is watched from the handover on.

**Test.** `leaving::a_further_user_of_a_server_that_has_left_again_is_judged_by_the_room`.

**Cost.** While a server without witnesses returns to a room, a further user's request gets 503 until the room has the first join.
