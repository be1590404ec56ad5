# The retry of a room's creation gave it a name

**How it showed.** A second `POST /rooms` under the same `txn_id` had a `name`, which the first lacked. It made an event in the first room.

**Found by.** A tester of the core.

**Cause.** A retry made each of its own first events that the room lacked, so as to finish an interrupted request.

**Fix.** The history visibility now always comes last. If the room has it, a retry makes nothing.

**Test.** `retrying::the_retry_of_a_room_adds_no_name_and_makes_no_second_room_after_a_loss`.

**Cost.** A new room's name comes before its history visibility.
