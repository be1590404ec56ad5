# A retry made a second event, if the first one's signing key had gone with the disk

**How it showed.** On default settings, a server without replicas lost its folder, and with it its key. It joined again, and served its earlier message. The retry of that message made a second one.
So it did after `roomstate key --replacing` and a lost disk.

**Found by.** A tester of the operator's tools.

**Cause.** [Only a key that we have](a-ban-got-200-and-was-never-made.md) showed that an ID was used. The earlier key was known only through the room's notaries.

**Fix.** Such a key counts too, for the events that a room had before any event of the keys that we have. Those are the history that a new join brings. A server that has kept its key begins with its own join, so a notary can plant nothing later.

**Still open.** An event under an unknown key that comes after one under our own does not count. That happens if a folder is put back to before its key was replaced, or if the event reaches us only after our new join.
Those are the very bytes of a notary's forgery, which must not make a ban get 200. Pinning the lost key's public half with `keys` before that start avoids it.

**Tried and undone.** Such an event was listed as in doubt, and a request for the same content under its ID, or for any once it was redacted, got 403. The equal retry then made no second event.
But a notary's forgery could use up a request in the same way, although only our own signature may show that a transaction ID was used. The test of the forgery missed that, since it took a refusal for another event. It now requires 200.
And with other content, one ID still made two events. No fix can serve both cases, since they look the same.

**Test.** `retrying::a_transaction_id_holds_although_the_signing_key_has_gone_with_the_disk`, and `notaries::a_notary_cannot_use_up_a_transaction_id_of_ours` for the forgery.
`retrying::a_transaction_id_holds_although_its_key_is_newer_than_the_folder` shows what is open, and is marked `should_panic`.

**Cost.** A hostile notary, which can forge any event of its room, can use up IDs that it guesses before we join. A retry of such an old event reads our events up to the first under a key that we have.
