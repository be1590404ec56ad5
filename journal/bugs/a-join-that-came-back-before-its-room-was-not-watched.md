# A join that a replica handed back stayed withdrawn until the next restart

**How it showed.** A server whose join a liar had denied lost its disk, and was refilled by its replica. An honest server then answered, but the join stayed withdrawn.

**Found by.** Somebody who made or tested the fixes after `9ed6d44`. Who it was is not recorded.

**Cause.** The join came back before its room. A finished join was watched only if its room was held at that moment, so its status followed neither the room nor the others' word.

**Fix.** It waits for the room.

**Test.** `lost_joins::a_denied_join_that_a_replica_hands_back_is_still_looked_after`.

**Cost.** None.
