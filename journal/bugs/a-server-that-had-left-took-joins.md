# A server that had left a room took joins that never reached it

**How it showed.** A join named a server whose last user had left, or a member passed it on to one. It got 200, even for a user who had been banned since, and the room never heard of it.
A member's own banned user got 503 for ever, since the member tried its residents until that one took the join.

**Found by.** A tester of the clients and connectors.

**Cause.** Neither a template nor the taking of a join, a knock or a leave asked whether this server still follows the room.

**Fix.** A server that has lost its place, or whose join is denied, answers 404, after which a Matrix server asks the next. The field `has_left` tells a roomstate server to leave it out when it counts its contacts' refusals.
An event that is here already is still acknowledged. A mirror has had no place to lose, and the copy of the last server to leave is the room, so both go on taking joins.

**Test.** `leaving::a_server_that_has_left_takes_no_join_until_it_is_back` and `a_contact_that_has_left_has_no_say_about_a_banned_user`. `the_last_server_to_leave_a_room_still_lets_users_in` guards the exception.

**Cost.** One optional field in an error. A room whose last two servers have left at the same time, or in which only member servers have stayed, takes no join until [an operator returns to it](a-decline-stayed-on-a-server-that-had-left.md).
Whoever can [have a join withdrawn](one-old-server-had-every-join-withdrawn.md) also keeps that server from being a contact for as long.
