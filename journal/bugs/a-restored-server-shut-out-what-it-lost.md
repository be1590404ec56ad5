# A restored server shut out the resident that had what it lost, for good

**How it showed.** A room was made public after a backup, and another server joined. The restored server took that one for a stranger, and gave 404 for its own later messages. The same followed an accepted loss.

**Found by.** The outside checks of `9ed6d44`.

**Cause.** A refused server offered only its own join, which the old state forbade.

**Fix.** It now also offers the refuser's own newest events. One that we made under our present key and lack opens the door to its ancestors, and is named as a loss. Joins, leaves, knocks and invites do not count, since we sign some that we never store. Those that come back by an ordinary pull [name it too](own-events-came-back-and-named-no-loss.md).

**Test.** `converging::an_old_folder_gets_its_own_events_back_from_a_server_that_it_takes_for_a_stranger`.

**Cost.** A new endpoint, `overlooked`.
