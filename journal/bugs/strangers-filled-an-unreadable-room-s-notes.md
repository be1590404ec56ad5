# Strangers that pushed for an unreadable room stopped all rooms of a Synapse

**How it showed.** One host sent an event for that room under each of 4,096 names, which took 100 seconds. A Synapse then got 429 for its next event there, and
repeated that transaction in place of those of its healthy room.

**Found by.** Somebody who made or tested the fixes after `9ed6d44`. Who it was is not recorded.

**Cause.** The [notes for such a room](an-unreadable-room-lost-what-was-pushed.md) had places for 4,096 senders, and anybody could take one. They could also
grow to some 400 MB, all of which was read for each new sender.

**Fix.** A follower of any readable room is never refused, and the rest of a transaction is taken in first. Other senders are asked to retry once the room's
notes have 2 MiB, if theirs would grow.

**Test.** `crates/cli/tests/serve/matrix_servers.rs`: `strangers_that_push_for_an_unreadable_room_hold_up_no_other`.

**Cost.** Fewer names can now use up the space. A server that shares only unreadable rooms with us then keeps its events, and retries until one can be read.
