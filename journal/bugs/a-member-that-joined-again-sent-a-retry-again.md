# A member that had lost its disk made a second event for a retry

**How it showed.** A member sent a message under a transaction ID, which was then redacted. It lost its disk and joined again, and the retry put the words back into the room.

**Found by.** Somebody who made or tested the fixes after `9ed6d44`. Who it was is not recorded.

**Cause.** It learnt lost transaction IDs from its feed alone. No feed brings the events from before a join, or those in a gap that is too large to fill.

**Fix.** It no longer waits for the feed. Before the first unknown ID of a run, it has its witnesses list the IDs in its own events, and believes `threshold` that list alike.
It stores how far they have got, together with the IDs, so an old disk asks for just what it lacks.

**Test.** `sending::transaction_ids_outlast_a_lost_disk_and_a_new_join` and `sending::one_witness_cannot_give_a_transaction_id_another_event`.

**Cost.** A new request between servers, `sent`. The first send with a `txn_id` after a join or a start takes a further round trip, and one more for each 512 events that the
member has sent since its last list. For each, a witness goes through the senders of the room's events in memory, within the asker's budget.
