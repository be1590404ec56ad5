# A contact chose the room version, and the newcomer called a false state recomputed

**How it showed.** A contact that speaks only Matrix offered an honest room of version 10 as version 6. The newcomer judged it by the wrong
rules, missed a ban, and reported `recomputed`.

**Found by.** The outside checks of `9ed6d44`.

**Cause.** A create event has the same ID and signatures in versions 6 to 10. Nothing compared the offered version with
`content.room_version`.

**Fix.** `can_start_room` compares them, and every way to hold or join a room without a certificate passes it. A room that is stored under
another version than it declares is a known loss, and gives 503 until it is deleted.

**Test.** `odd_inputs::a_contact_cannot_choose_another_version_than_the_create_event_declares`,
`a_room_that_cannot_be_read_is_a_known_loss_of_that_room_alone`.

**Cost.** A room that was joined in that way has to be deleted and joined again. Its file is left as it is until then.
