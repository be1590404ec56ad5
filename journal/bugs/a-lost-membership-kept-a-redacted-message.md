# A resident kept a redacted message that its damaged membership had left over

**How it showed.** A server sent a message and redacted it in its last second as a member. Four seconds later its `server.db` was damaged. The words were still in the new file when the run ended.

**Found by.** The outside check, seed 58205.

**Cause.** The damage took the membership's row, so its outbox was left over for the membership that would begin again from the join. That join had reached `resident`, so none began.

**Fix.** A start erases the events that are left over in a room which is whole here and has no membership. Those that were acknowledged are on `threshold` witnesses.
Emptying the outbox at the handover was rejected on paper: a request counts an event as saved once it has left the outbox.

**Test.** `member_safety::a_resident_keeps_no_event_that_a_damaged_membership_has_left_over`, which plants such a row.
