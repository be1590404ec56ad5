# A folder that was put back answered 404 for the rooms that had come since

**How it showed.** The promise check put the folder of a server without replicas back to before one of its joins. The server named the loss, became ready, and
answered 404 for that room and for the events that it had acknowledged there.

**Found by.** [The promise check](../../tools/promise-check/README.md).

**Cause.** Nobody can give such a server its list of rooms back, so the loss counts as recovered once the rooms that it still holds have caught up. From then on an
unknown room was denied.

**Fix.** Until the operator accepts that loss, the local API answers 503 for a room that the server does not hold. The list of rooms [says that it may lack some](a-wiped-server-refused-its-list-of-rooms.md). After damage to
`server.db` it does both too, since a member's rooms are in that file alone. The server stays ready, and a new join brings a room back. Other servers still get 404,
or one lost room would hold up their transactions for all the others.

**Test.** `catching_up::an_old_folder_denies_no_room_that_came_later_until_its_loss_is_accepted`.

**Cost.** After such a loss a room that never existed is 503 too, until `roomstate accept-loss`.
