# An owed decline left a join that a restore had forgotten

**How it showed.** A server without replicas is put back to when an invite stood, which its user had accepted since. The user declines it while the room's servers are down, and gets 200. The room keeps that user as joined.

**Found by.** [The promise check](../../tools/promise-check/README.md), with seed 73202.

**Cause.** The answer rests on [an owed decline](a-confirmed-decline-was-never-made.md). That signed only a leave which cites the invite, so that it could not end a later join. Here the template cited the forgotten join.

**Fix.** If the template cites none of the declined invites, the server fetches what it does cite. It also ends a join of that user whose time is before the decline's, if it had no join when the user declined.
Both times are from its own clock. While that is behind the decline's time, it ends no join.

To end any join that the server does not know would have needed no clock. But a backup can bring a decline back after a later join.

**Test.** The scenario `owed-decline-ends-a-join-that-a-restore-has-forgotten`. `restored-decline-spares-a-later-join` guards the fix.

**Cost.** A few more requests for a decline whose invite has ended.

## A join that the room's copy shows

A model that tested the connectors found that an owed leave was dropped once another user's join had brought the room, with the very join that it was to end. That join no longer stops it.
A request to join can be answered by such an old join, so it drops the user's owed declines. The scenario is `owed-leave-is-made-although-another-user-has-joined`.
