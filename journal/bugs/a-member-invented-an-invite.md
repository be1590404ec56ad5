# A member that was cut off invented an invite from the user to itself

**How it showed.** The invite's sender was the invited user, the room had no name, and no later sync corrected it.

**Found by.** A model that tested the client API.

**Cause.** An invite was given once, so a stand-in took its place while the room could not be read.

**Fix.** Such an invite is held back, and given when the room is marked again.

**Test.** `tools/known-issues`: `invite-during-a-cut-names-its-inviter`.

**Cost.** The invite comes later.
