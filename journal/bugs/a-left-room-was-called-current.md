# A server that had left a room called its old state complete

**How it showed.** A server's only user left, and somebody was banned later. The server went on showing that user as joined, with `caught_up: true`.

**Found by.** The outside checks of `9ed6d44`.

**Cause.** `caught_up` was only the room's standing.

**Fix.** Answers and the witness now ask the same question, in `node/src/rooms/completeness.rs`.

**Test.** `converging::a_server_that_has_left_does_not_call_its_state_complete`.

**Cost.** None.
