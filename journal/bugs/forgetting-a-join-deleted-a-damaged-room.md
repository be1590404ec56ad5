# Forgetting a join deleted a damaged room, with its acknowledged events

**How it showed.** Two replicas found a room's file damaged at once, so the room was `joining` on both. `DELETE rooms/{room}/join` said 404, and deleted the room with the 57 acknowledged messages that had survived.

**Found by.** Somebody who made or tested the fixes after `9ed6d44`. Who it was is not recorded.

**Cause.** A room that is `joining` was taken for one that has only what a join has fetched. That stopped being true when [damage could make a room partial](losing-the-list-made-half-a-room-whole.md).

**Fix.** Such a room gets the note that posted events leave, which keeps it when a join is forgotten.

**Test.** `catching_up::forgetting_a_join_keeps_what_is_left_of_a_room_that_all_replicas_found_damaged`.

**Cost.** Once the room is whole again, its other servers are greeted with an empty transaction. That also finds the followers that the damage has lost.
