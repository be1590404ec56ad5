# After a lost disk, a retry sent a redacted message again

**How it showed.** A message was sent under a `txn_id` and redacted. Its server was wiped and refilled from its replica, and the client repeated its request.
The redacted words were back in the room.

**Found by.** The outside checks of `9ed6d44`.

**Cause.** A refilled server learns its transactions from a hash in each event. That was a top-level field, which a redaction strips. Invites of remote users
had none, and only the last day's events were searched.

**Fix.** The hash is a member of `hashes`, which every room version keeps, and invites have it too. All of our own events are searched once, and the room's file
says how far that has come. `interop` checks that Synapse hands the hash on.

**Test.** `retrying::the_transaction_ids_of_a_redacted_message_and_of_a_remote_invite_hold_across_a_lost_disk`.

**Cost.** Such an event takes about 60 bytes more when packed. The first send with an ID after an upgrade or a refill reads all of this server's events in that
room. Messages that an earlier version has sent, and that were redacted, stay unknown after a lost disk.
