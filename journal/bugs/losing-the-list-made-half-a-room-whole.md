# A replica that lost a file called half a room the current state

**How it showed.** Two replicas were cut off while they fetched a room, and one had only its create event. Its `server.db` was deleted or garbled. After the start it gave one entry as the current state, with `caught_up: true`. Two replicas that had both lost a room's file did the same.

**Found by.** Somebody who made or tested the fixes after `9ed6d44`. Who it was is not recorded.

**Cause.** Only `server.db` said that a room had never been whole, so losing that file made every room whole. And a room that had been whole stayed so when its own file was lost, even if no replica had more than a part to give back.

**Fix.** The mark is in the room's own file too, and either one counts. It is a mark for what is *not* whole, so imported rooms and those of older folders are whole as before. After its file has lost something, a room is whole again only if a replica at which it is whole has handed it over.

**Test.** `catching_up::half_a_room_stays_half_when_the_server_s_own_file_is_lost` and `replicas_that_have_both_lost_a_room_s_file_do_not_call_the_rest_its_present`.

**Cost.** A row in the file of a room that is being fetched. If all replicas find that room's file damaged at once, the room is `joining` until another resident hands it over, or until `roomstate accept-loss --room`.
