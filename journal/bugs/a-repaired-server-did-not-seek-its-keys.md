# A repaired server without replicas never asked again for the keys that it had lost

**How it showed.** A bit flipped in the key document of a server that had left a room. After the repair the key was gone, although its server still answered. Once that server has gone too, nobody can check the room's history from this one.

**Found by.** Somebody who made or tested the fixes after `9ed6d44`. Who it was is not recorded.

**Cause.** Keys were sought only to check a new event.

**Fix.** After each known loss that concerns a room, the server reads the room's events and seeks every key that they need and that it lacks. The status names those that it cannot find. That also holds with `borrow_keys = false`, by which an operator forbids taking a replica's word for a key: the replica still has the document, and the operator can approve the key.

**Test.** `refilling::a_repaired_server_without_replicas_seeks_the_keys_that_it_has_lost`.

**Cost.** Until a loss is accepted, each start reads that room once more in the background.
