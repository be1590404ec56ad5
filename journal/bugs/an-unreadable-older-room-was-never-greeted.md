# An older room that was unreadable at the upgrade never found its Matrix servers

**How it showed.** An earlier version had imported the room, and it could not be read at the first start of this one. Once it could, our user's acknowledged
message did not reach Synapse.

**Found by.** Somebody who made or tested the fixes after `9ed6d44`. Who it was is not recorded.

**Cause.** That start [noted the older rooms](a-room-imported-earlier-sent-to-no-synapse.md) that it had opened, and recorded that all were done.

**Fix.** That is recorded only at a start at which no room is listed as unreadable.

**Test.** `crates/cli/tests/serve/matrix_servers.rs`: `an_older_room_finds_its_matrix_servers_although_it_was_unreadable_at_the_upgrade`.

**Cost.** Until then each start greets the roomstate servers of all rooms again. Accepting the loss ends that, and gives up the room's note.
