# Two servers that took each other for removed never found out

**How it showed.** A moderator gave A a ban of B's only user, and B a ban of A's. Both went on with different states, and neither said that it was removed. It
showed only if neither had asked the other in the second after its ban.

**Found by.** Somebody who made or tested the fixes after `9ed6d44`. Who it was is not recorded.

**Cause.** A removed server learns of its removal by asking. Nobody asks a stranger, and each was a stranger to the other.

**Fix.** When a contact that another server's event has removed has its turn, it is offered that removal, which it may read anyway. If it takes us for a
stranger, it treats that like any event that it has overlooked, and takes it if the event's origin is in the room. Otherwise it will pull it. It is still asked
for nothing.

**Test.** `converging::servers_that_take_each_other_for_removed_both_learn_of_their_own_removal`.

**Cost.** One request of up to 48 events to each such contact, after pauses that grow to 30 seconds, until other contacts crowd it out. No new endpoint.
