# Two slow readers kept every Matrix server from reading the state of any room

**How it showed.** Two members at two addresses each read a public room's `/state` twice, at 80 KB a second. For as long as they went on,
`/state_ids` of another room got 429.

**Found by.** The outside checks of `9ed6d44`.

**Cause.** There were four places for the whole server, whatever a room's size, and a reader kept its place for as long as it liked.

**Fix.** Rooms of fewer than 100,000 events have 64 places of their own. When the places are taken, a reader that has none takes one from a
reader that has two, or else from one that has stayed for ten minutes. The lists of the response that gives way are freed at once. Only a
server that may read the room gets a place, and one job writes half a megabyte at most.

**Test.** `slow_readers_keep_out_neither_a_small_room_nor_for_long_a_large_one` in `crates/matrix/src/reply.rs`.

**Cost.** An honest reader's second response, or one that has taken ten minutes, is broken off if the places are taken and another reader
asks. A full `send_join` that finds no place gets its 429 after the join is saved, and may be sent again.
