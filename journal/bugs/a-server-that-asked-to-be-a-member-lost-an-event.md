# A server that had asked to be a member acknowledged an event on its own disk alone, and lost it

**How it showed.** A server with witnesses joined with `until: whole_state`. They were silent for 15 seconds, so it checked the history and went on to become a resident.
It acknowledged a message within 12 ms and lost its disk, and no other server had the message.

**Found by.** [The promise check](../../tools/promise-check/README.md).

**Cause.** A member's acknowledgement waits for other servers, and a resident's only for its replicas. Its operator had asked for the one, and got the other.

**Fix.** The join notes that it was meant to make a member. Such a server acknowledges an event that no replica has only once one of its witnesses or of the join's contacts
has saved it, or [else another resident](a-stand-in-could-not-send-without-its-contact.md). Waiting for `threshold` witnesses would stop it for good if they never hold the room, which is one reason for such a join. A join with `until: resident` ends this.

**Test.** `sending::a_server_that_was_meant_to_be_a_member_acknowledges_nothing_on_its_own_disk_alone`.

**Cost.** Each send of such a server takes a round trip, and is refused with a retry hint while none of those servers is in reach. One of them is believed, so this is
less than a member's guarantee. Joins that an earlier version has made lack the note.
