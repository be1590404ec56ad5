# A message with a list in `content.redacts` cut every Synapse off from the room

**How it showed.** In a room of version 11 or 12 we acknowledged such a message of our own user. Synapse could not store it, and lacked all nine messages that followed.

**Found by.** A tester of the clients and connectors.

**Cause.** We checked that field only in redactions. From version 11 on, Synapse reads it in events of every type.

**Fix.** In those versions we refuse to make any event whose `redacts` is neither `null` nor a string that fits.

**Test.** `matrix_servers::an_event_that_synapse_could_not_store_is_not_made`.

**Cost.** Such a request gets 400.
