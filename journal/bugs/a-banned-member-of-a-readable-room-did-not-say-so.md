# A banned member of a world-readable room never said that it was out

**How it showed.** A member's only user was banned from a world-readable room. The member never said `removed`, and its join was never withdrawn.

**Found by.** A tester of the clients and connectors.

**Cause.** Residents fed every server that may read the room, and witnesses told every such server that it had its place.

**Fix.** A server that only looks on gets no feed, as it gets no gossip link. Its witnesses name the event that removed it.

**Test.** `leaving::a_banned_member_of_a_world_readable_room_knows_that_it_is_out`.

**Cost.** A removed member no longer follows a world-readable room.
