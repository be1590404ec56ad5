# A refused join brought a deleted room back, and a join beside a deletion was stuck

**How it showed.** A join with a malformed body got 400, and the replica then handed the deleted room over again. A join that began during a deletion left a member of a deleted room, which no further join mended.

**Found by.** The outside checks of `9ed6d44`.

**Cause.** The request undeleted the room before it was even read. A deletion forgot the join first and marked the room afterwards, with nothing to keep a join from beginning in between.

**Fix.** A room is undeleted only once stage 1 has passed. One lock keeps a deletion apart from the beginning of a join, and from its saving. A stored join of a deleted room gives way to a new request.

**Test.** `refilling::a_refused_join_does_not_bring_a_deleted_room_back`, `refilling::a_join_beside_a_deletion_can_be_finished`.

**Cost.** Joins of all rooms wait while a room is being deleted.
