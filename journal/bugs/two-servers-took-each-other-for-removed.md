# Two servers that took each other for removed never found out

**How it showed.** A moderator gave A a ban of B's only user, and B a ban of A's. Both went on with different states, and neither said that it was removed. It
showed only if neither had asked the other in the second after its ban.

**Cause.** A removed server learns of its removal by asking. Nobody asks a stranger, and each was a stranger to the other.

**Fix.** When a contact that was removed has its turn, we ask it for its forward extremities without naming any event. If it refuses us, it is offered its
removal, which it may read anyway. It takes that like any event that it has overlooked: only if the event's origin is in the room.

**Test.** `converging::servers_that_take_each_other_for_removed_both_learn_of_their_own_removal`.

**Cost.** One small request to each removed contact, after pauses that grow to 30 seconds. No new endpoint.
