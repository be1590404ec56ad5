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

**Cost.** Up to 768 more stored marks for a room.

## Entries that came and went

An entry that came after the earlier mark, and that a merge removed after the token, was in neither state, and so was never taken back. A model client then showed the same for all that a withdrawn assumption had brought.
A client whose state is not known exactly now gets a stand-in for every type and state key that the log has and the state lacks, if it may have seen that. A withdrawal notes the newest 2,048 entries that it takes out of the log. A member searches its timeline.
The tests are `client-that-was-away-loses-a-topic-that-a-merge-has-removed` and `client-follows-an-assumption-and-its-withdrawal`. Such a sync costs a pass over the log, and says `partial_state` beyond 1,024 entries.
