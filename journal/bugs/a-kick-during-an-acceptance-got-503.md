# A kick during an acceptance got 503

**How it showed.** A user accepts a young invite, and is kicked while the history travels. The request gets 503, which asks the client to join again.

**Found by.** A model that attacked the fix.

**Cause.** Each 403 was put down to an invite that might not be in the room yet, even after the join had been verified. This came with the fix for slow invites.

**Fix.** The 403 becomes a 503 only while the invite is still open. A verified join has closed it.

**Test.** The scenario `kick-during-an-acceptance-is-final`, which failed before the fix.

**Cost.** One more look at the user's invites, after a refusal.
