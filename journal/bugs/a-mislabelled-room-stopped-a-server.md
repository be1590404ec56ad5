# After one join of a room that declared an unsupported version, the server never started again

**How it showed.** A hostile room said version 5 in its create event, and 6 in `make_join`. The next start ended with `room version "5" is
not supported`.

**Found by.** The outside checks of `9ed6d44`.

**Cause.** The start read each create event again under its declared version, and one failure ended it.

**Fix.** Such a room is [no longer joined](a-contact-chose-the-room-version.md). A create event that cannot be read costs only its room, as
a known loss that holds up neither `/ready` nor other rooms. `delete-room` removes it.

To its replicas the server does not hold such a room, so that their starts do not wait for it.

**Test.** `odd_inputs::a_room_that_cannot_be_read_keeps_no_replica_from_being_ready`,
`odd_inputs::a_room_that_cannot_be_read_is_a_known_loss_of_that_room_alone`.

**Cost.** A new cause of known losses, `unreadable`, which 0.2.0 before this change cannot read in a folder that has one.
