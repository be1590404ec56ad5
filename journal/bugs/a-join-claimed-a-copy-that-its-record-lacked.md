# A join claimed a copy that its record did not have yet

**How it showed.** A join answered with `copies: 1`, and the server lost its disk at once. It then gave 404 for that join. The closing of an invite had the same race, if its room had gone so that there was no leave to copy.

**Found by.** Somebody who made or tested the fixes after `9ed6d44`. Who it was is not recorded.

**Cause.** The join event was copied before the answer, but the record of the join and the closing of an invite only in the background.

**Fix.** Both answers wait for the replicas. A join whose record cannot be placed says `copies: 0`. The answer to an invite cannot be taken back, so it goes ahead if they are out of reach.

**Test.** `refilling::a_join_that_claims_a_copy_and_a_declined_invite_are_on_the_replica_before_the_answer`, and `an_invite_to_a_room_that_has_gone_is_closed_on_the_replica_before_the_answer`.

**Cost.** Two more round trips to a replica for those requests.
