# A wiped server without replicas refused its list of rooms, so nobody joined them again

**How it showed.** In the promise check, servers that had lost their disks were ready and stayed without their rooms. Their operator looks at `GET /rooms` to see what to join again,
and got 503 for as long as the loss was not accepted.

**Found by.** [The promise check](../../tools/promise-check/README.md).

**Cause.** [The fix for denied rooms](an-old-folder-denied-its-later-rooms.md) refused the list too. A 503 promises that waiting helps, and here it never did.
The same held already while such a server was not ready, as a member is after losing its rooms with `server.db`.

**Fix.** The list says which rooms the server holds, which is true, and has `may_lack_rooms: true` until the loss is accepted. A room that is not listed still gets 503.

**Test.** `catching_up::an_old_folder_denies_no_room_that_came_later_until_its_loss_is_accepted` and `a_lone_server_that_waits_after_a_loss_lists_the_rooms_that_it_has`.

**Cost.** A new field in the local API.
