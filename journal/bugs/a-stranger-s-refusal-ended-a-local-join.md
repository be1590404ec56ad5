# Another server's refusal ended the join of a room that was made here

**How it showed.** A moderator's Synapse refuses everything for a while. A local user's join of the public room gets 403, although our own copy lets it in.

**Found by.** A model that attacked the fix.

**Cause.** The join went through the refusing server, in case we had been removed behind a gap, and its refusal was passed on. This came with the fix for kicked users.

**Fix.** If our own copy has us in the room, such a 403 or 404 becomes a 503, as it was before.

**Test.** The scenario `join-of-a-room-made-here-gets-no-stranger-s-refusal`, which failed before the fix.

**Cost.** A true refusal on that path, such as for a ban behind the gap, is a 503 too.
