# A room that was unreadable for one run was taken to have recovered from its loss

**How it showed.** A read failed just after a room's repair, so the room stayed closed. Its loss was marked as recovered at once, and the next start served the room as if it had caught up.

**Found by.** Somebody who made or tested the fixes after `9ed6d44`. Who it was is not recorded.

**Cause.** No loss waits for a closed room, so that it holds up no other. Nothing made up for that once the room could be read.

**Fix.** When such a room is read again, each listed loss that concerns it and has ended is recorded anew, for that room.

**Test.** `a_loss_that_ended_while_its_room_was_unreadable_is_outstanding_once_that_is_read` in the store's `damage.rs`.

**Cost.** The room catches up once more, even after a loss that it had truly made good and that the operator has not accepted.
