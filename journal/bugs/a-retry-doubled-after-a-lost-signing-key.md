# A retry made a second event, if the first one's signing key had gone with the disk

**How it showed.** On default settings, a server without replicas lost its folder, and with it its key. It joined again, and served its earlier message. The retry of that message made a second one.
So it did after `roomstate key --replacing` and a lost disk.

**Found by.** A tester of the operator's tools.

**Cause.** [Only a key that we have](a-ban-got-200-and-was-never-made.md) showed that an ID was used. The earlier key was known only through the room's notaries.

**Fix.** Such a key counts too, for the events that a room had before any event of the keys that we have. Those are the history that a new join brings. A server that has kept its key begins with its own join, so a notary can plant nothing later.

An event under an unknown key can also come after one under our own, if a folder is put back to before its key was replaced, or if the event reaches us only after our new join.
Those are the very bytes of a notary's forgery, which must not make a ban get 200. So no server can rightly return that event, or make another. A request for the same content under that ID, or for any once the event is redacted, gets 403, which names the event.
A request for other content is no retry, and makes its event.

**Test.** In `retrying`: `a_transaction_id_holds_although_the_signing_key_has_gone_with_the_disk` and `a_retry_makes_no_second_event_although_the_key_of_the_first_is_newer_than_the_folder`. `notaries::a_notary_cannot_use_up_a_transaction_id_of_ours` has the forgery.

**Cost.** A hostile notary, which can forge any event of its room, can use up IDs that it guesses before we join. Later it can have a request refused, if it guesses the ID and forges that very event, or a redacted one. A new ID gets past that. A retry of such an old event reads our events up to the first under a key that we have.
