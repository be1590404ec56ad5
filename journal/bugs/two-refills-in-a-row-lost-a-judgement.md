# Two refills in a row lost the judgement of a redaction

**How it showed.** A redaction that had crossed its sender's ban was obeyed on both replicas. Each lost its disk in turn. Both then took the target whole again.

**Found by.** The test that takes every kind of judgement through every move.

**Cause.** A refilled replica judged anew, said that it was ready, and asked the other only seconds later.

**Fix.** A handover after a loss ends only once the judgements have been taken too.

A withdrawal had a like fault, by reading: it resolves concurrent events in any order, so the ban could come first the second time. Their first order is now stored.

**Test.** `redacting::moves::every_judgement_survives_the_refill_of_one_replica_after_the_other` and `every_judgement_survives_a_withdrawal`.

**Cost.** One request for every 256 redactions of a refilled room.
