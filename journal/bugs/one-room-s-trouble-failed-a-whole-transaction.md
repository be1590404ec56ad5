# One room's trouble failed Synapse's whole transaction, so a ban in another never arrived

**How it showed.** It took a lost room, a room that one replica had deleted, or a member without witnesses. After 70 seconds the healthy room still lacked its ban.

**Found by.** A model that followed the leads of earlier checks.

**Cause.** Any error with a retry hint was passed on, also one that no retry mends.

**Fix.** The IDs of a follower's events for a room that may yet be held are noted, and fetched when it is. A replica's refusal of a deleted room fails nothing.

**Test.** The scenarios `lost-room-holds-up-no-other`, `room-that-a-replica-has-deleted-holds-up-no-other`, `suspended-member-holds-up-no-other-room` in `tools/known-issues`.

**Cost.** In a room that a replica has deleted, a Matrix server's events are answered without their copy.
