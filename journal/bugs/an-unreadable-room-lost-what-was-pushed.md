# Events that Synapse pushed for an unreadable room got 200 and were dropped

**How it showed.** A room could not be read, as after a return to an older release. Synapse's transactions were answered,
so that its other rooms went on. Once the room was readable again, those events were missing until a later one cited them.

**Found by.** Somebody who made or tested the fixes after `9ed6d44`. Who it was is not recorded.

**Cause.** Events that are put off are noted in their room's file, and this room had none that could be written.

**Fix.** They are noted in `server.db` before the answer: for each sender, the IDs of the newest 256 that no later one
cites. Each room version's ID is kept, since the version may be unreadable too. When the room opens, the notes move into its file, and the
events are fetched with their ancestors.

**Test.** `crates/cli/tests/serve/matrix_servers.rs`: `what_is_pushed_while_a_room_cannot_be_read_is_fetched_once_it_can`.

**Cost.** A new table, `unreadable room events`. Nobody can tell a stranger from a server in such a room, so its notes
[have a limit](strangers-filled-an-unreadable-room-s-notes.md), beyond which a server that shares no other room gets 429.
