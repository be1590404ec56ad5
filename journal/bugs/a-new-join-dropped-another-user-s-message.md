# When a member's first user joined again, another user's waiting message was dropped with a false 403

**How it showed.** The second user's send had got 503, "this server goes on offering it". Its retry got "this server had left the room", which it never had.

**Found by.** A model that tested joins and members.

**Cause.** A new join refused all events of the earlier membership that no witness had saved, even if that membership had not ended.

**Fix.** Other users' events stay owed to the new membership. A retry of an owed event is acknowledged only once enough witnesses have saved it.

**Test.** The scenario `second-user-s-message-is-not-refused-when-the-first-joins-again` in `tools/known-issues`.

**Cost.** None.

**Tried first.** Letting the first user in again like a further one kept the timeline too. But that join then waited behind the undelivered message, and got 503 where a
verified join succeeds.
