# A client with lazy members never learnt of bans while it was away, or out of the room

**How it showed.** A user was banned, and 1,100 messages followed. The client's next syncs left that user joined for good. After a
leave and a new join, 15 messages were enough.

**Found by.** A model that tested the client API. A model that tried public bug reports and real clients.

**Cause.** Without the token's mark the room came with a whole state, which had only the timeline's senders. A client adds that to
the state that it has.

**Fix.** Older marks are kept ever more thinly, and the changes since any earlier one come with the whole state. After a new join
they are taken from the end of the last stay. Without any mark a client gets all members, or `partial_state` in a room of over
10,000.

**Test.** `tools/known-issues`: `client-that-was-away-learns-of-a-ban`, `returning-client-learns-of-a-ban`.

**Cost.** Up to 768 more stored marks for a room. An entry that came after the earlier mark, and that a merge removed after the
token, is still not taken back. Nor is one after a lost disk.
