# A server that had left a world-readable room ended a restored server's wait

**How it showed.** A was restored while the only other resident was down. B, which had left, said that it had caught up. A became ready without the events that had come after that leave.

**Found by.** Somebody who made or tested the fixes after `9ed6d44`. Who it was is not recorded.

**Cause.** A server was believed if it may read the whole room, and anybody may read a world-readable one.

**Fix.** Looking on does not count. It takes a server in the room, a replica or a join contact, as in other rooms.

**Test.** `catching_up::a_server_that_has_left_a_world_readable_room_ends_no_wait`.

**Cost.** Such a room waits for a resident or `roomstate accept-loss`, as others do.
