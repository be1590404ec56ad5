# One room's loss, or one restored membership, refused every user's first sync

**How it showed.** With that room's other servers gone, nobody on the server could begin to use a client, even after
`accept-loss`.

**Found by.** A model that tried to break the fixes of the client API.

**Cause.** [An earlier fix](a-first-sync-left-out-unread-rooms.md) refused a first sync whenever a loss might have taken one of
the user's joins.

**Fix.** A first sync waits up to five seconds for restored memberships, and then gives such a room later. Once the loss is
accepted, a restored membership puts only its known users in doubt.

**Test.** `tools/known-issues`: `restored-membership-stops-no-other-user`, `one-room-s-loss-stops-no-other-user`.

**Cost.** That first sync may lack a room.
