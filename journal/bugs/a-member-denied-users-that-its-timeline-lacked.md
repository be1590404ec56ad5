# A member told joined users that they were in no room

**How it showed.** After an empty disk, an accepted loss, or a new join by its first user, a member gave its other users an empty
`/joined_rooms`, and 403 for sends and reads.

**Found by.** Three models, which tested the client API, joins, and a record of all clients under faults.

**Cause.** A member learnt of its users from its timeline alone. Their joins lay before it, or in a gap.

**Fix.** When a timeline begins or has lost events, the members of a state of up to 1,024 entries are searched for our users, in
one request. In a larger room each user's entry is proven at that user's first request. Until then `not_covered` names the room.

**Test.** `tools/known-issues`: `replica-with-an-empty-disk-denies-no-member-room`, `emptied-member-knows-its-users`,
`restored-member-knows-its-further-users`, `second-user-keeps-its-room-when-the-first-joins-again`. For a large room,
`crates/cli/tests/serve/clients/troubled_rooms.rs`.

**Cost.** One proof for each user and large room in each run.

**Not taken.** 503 while there is a gap, which may last for ever. A proof for each user in every room, which is too many with
thousands of small rooms.
