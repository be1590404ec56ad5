# One room with a gap stopped everything from that Synapse, in all rooms

**How it showed.** Synapse had purged messages that we missed. Once 4 MiB waited behind that gap, every transaction got
429, and nothing arrived in healthy rooms either.

**Found by.** The outside checks of `9ed6d44`.

**Cause.** One event's retry hint failed the whole transaction. Synapse has one queue for all rooms and repeats that
transaction, and the space for waiting never came back.

**Fix.** A Matrix server gets 200, with an error for each event that its room has put off. The IDs are saved in the
room's file, and a task fetches those events with their ancestors until they have resolved. If there is no space for
waiting, it fills the gap from its oldest end, which needs none. A sender that is over its budget still gets 429 for the
whole transaction, and so does a roomstate server.

**Test.** `crates/cli/tests/serve/matrix_servers.rs`: `a_gap_in_one_room_holds_up_no_other_and_loses_nothing`, and
`odd_inputs.rs`: `a_room_that_cannot_be_read_fails_no_transaction`.

**Cost.** A new table, `to_refetch`. A room whose gap never closes asks for its newest events again, in the end every
ten minutes. The events of a room that this release cannot read are
[fetched once it can](an-unreadable-room-lost-what-was-pushed.md).
