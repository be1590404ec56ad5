# Retries

**The problem.** A message is saved before its copies are placed. If placing them failed, the client got 429, and three tries sent the
message three times. A refused `POST /rooms` left a room.

**The decision.** Requests take a `txn_id`. The room's file lists each one in the same commit as its event, and the
event carries the ID's hash.

| Where to keep the ID | Why not that alone |
|---|---|
| In `server.db` | It is another file than the event, so a crash can fall between the two |
| In a table of the room's file | The table goes with a lost disk, while the event comes back from a replica. That is just when a client retries |
| In that table, copied to replicas | It needs a second kind of replicated data, with its own catching up |
| In `unsigned` or `content` | Servers drop the first, and clients see the second |
| In a top-level field of the event | Redaction strips it, and a late retry would send the redacted message again |

The table and the field cover each other's gaps, and the table is refilled from the last day's events. What remains is a
message that was redacted, on a disk that was then lost, and a retry after both. Only the chosen design was built.

A room needs no table: the hash is its create event's `nonce`, and every create event is in memory. The room ID stays
random. Derived from the transaction, it could have named two different rooms after a deletion.

**Without an ID**, clients that obey `Retry-After` would still have sent duplicates. Treating all equal requests as one
would swallow a user's second "yes". So only a request that was *refused* after its event was made is remembered, in
memory, and one equal request takes that event over.
