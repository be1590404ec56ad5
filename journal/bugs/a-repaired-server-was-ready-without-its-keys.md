# A repaired server was ready without its events' keys, and the next lost disk ended the room

**How it showed.** A bit flipped in one server's copy of a vanished server's key. It repaired the file and was ready. When its replica lost its disk later, nobody had the key, and the replica could never refill.

**Found by.** The outside checks of `9ed6d44`.

**Cause.** Keys were sought only to check a new event, and catching up compared events alone.

**Fix.** At every start a server takes all key documents from each replica before it reads the list of rooms. A room that is catching up takes the replica's appointments and documents before its events. A replica that has to park a copy takes the sender's documents for it before it answers.

**Test.** In `refilling`: `a_repaired_server_takes_back_the_key_of_a_server_that_has_gone`, `a_repaired_room_takes_back_a_key_document_whose_notary_has_gone` and `the_copy_of_an_event_takes_its_key_along`.

**Cost.** Every start transfers each replica's key documents, about 1 KB for each known server and room. Replicas have new endpoints. With `borrow_keys = false` a server believes no replica about keys, and so takes only the rooms' own documents.
