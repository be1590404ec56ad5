# A room that was read from disk again said that it had caught up, although its join was denied

**How it showed.** By reading, and then in the test. A running server reads a room again after a job has panicked or found damage. If [its join was denied](a-join-that-no-server-of-the-room-took-stood.md),
the room could then say `caught_up: true` until the next review, some 25 seconds later. It also forgot that a replica's join was denied, and that it was waiting for its witnesses.

**Found by.** Somebody who made or tested the fixes after `9ed6d44`. Who it was is not recorded.

**Cause.** Those doubts were only in the memory that the failure had thrown away.

**Fix.** The room that is read again takes them over.

**Test.** `rooms::live::doubts::tests::a_room_that_is_read_from_disk_again_stays_in_doubt`.

**Cost.** None.
