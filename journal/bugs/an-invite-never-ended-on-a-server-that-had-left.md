# On a member that had left, a local user's invite never ended

**How it showed.** The owner took it back, and the client kept it. A decline got 200, and the room kept the invite.

**Found by.** A model that followed up the leads of earlier checks.

**Cause.** Only the room's state had that invite, and the server followed the room no more.

**Fix.** Every 30 seconds it asks the servers that have stayed about such invites, as a former member or resident. A client's decline goes through them.

**Test.** The scenario `invite-ends-on-a-member-that-has-left`.

**Cost.** Those requests, for as long as the invite is open.

**What the first fix got wrong.** A model that tested it found that any server's word ended the invite for good. Now only a former member's witnesses are asked, or servers with a user who may kick, and none of them may disagree.
