# A restored server did not get a closed room back from a server that had joined and left since the backup

**How it showed.** After a minute it still answered 503 and pointed to `accept-loss`, though the other server was up and had every event.

**Found by.** Somebody who made or tested the fixes after `9ed6d44`. Who it was is not recorded.

**Cause.** A server that was out of the room offered neither its joins nor what the other had lost. In a world-readable room this was new, since [a closed room
no longer pulls from strangers](a-restored-server-pulled-from-a-banned-one.md) after a loss. And only the word of a resident ended the wait.

**Fix.** A server that is asked for an offer makes it even if it is out. The door judges it as before, so a banned server gains nothing. Its word must not end the
wait, for the room may have gone on without it. By reading, it could: for a second after its leave came, the door still remembered it as a resident. That is closed too.

What ends the wait is proof. Once all other servers have gone from a room, a server without replicas notes the room's forward extremities outside its folder,
before it acknowledges anything. A room that has lost some of those, and gets them all back, has all that it had, and nobody's word makes up for one that is missing. Any server may bring those events, since their
IDs are hashes. A note that names nothing beyond the restored file may be as old as that, and proves nothing.

Without the note, as on a new machine, the events come back and the room waits for `roomstate accept-loss`. That is right: it has the same bytes, and is sent the
same, whether or not it had banned somebody after the other server left.

**Test.** `catching_up::a_closed_room_gets_its_loss_back_from_a_server_that_came_and_went`. The other side is guarded by
`a_server_that_has_left_ends_no_wait_for_what_came_after_it` and `the_leave_of_the_last_other_server_ends_no_wait_once_a_third_has_joined`.

**Cost.** Two more syncs for each commit in a room from which all other servers have gone, or which has an ACL and no other server, on a server without replicas. The
note has two new fields.
