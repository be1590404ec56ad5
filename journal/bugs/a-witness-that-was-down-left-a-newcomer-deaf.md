# A newcomer heard nothing while one of its three witnesses was down

**How it showed.** A Synapse's room had no roomstate servers but a newcomer's three witnesses, of which two had to sign. One was down. The join succeeded, and its user got no message from anybody.

**Cause.** A feeder does not count as a witness, so two servers could not both feed and vouch. The newcomer went on to become a resident, which needs the key of every server that has joined.
That of the silent witness was never [borrowed](../lost-disks-and-keys.md), since its lenders could then have made up its statements.

**Fix.** A witness's or a notary's key is borrowed like any other, and counts only for events. That was already the rule for such a key from a replica.

**Cost.** `threshold` witnesses can make up events of another witness that is down and was never met, as they can for any such server.

**Test.** `member-hears-the-room-while-one-of-three-witnesses-is-down`, and `a_key_is_borrowed_only_from_enough_lenders_and_only_for_a_stranger_that_is_gone`.
