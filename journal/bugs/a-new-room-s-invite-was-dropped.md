# `createRoom` got 200, and its invite was never made

**How it showed.** A direct chat was opened while the other server restarted. Only a field that no client reads said that the invite had failed.

**Found by.** A model that tested the client API.

**Cause.** Every failure of an invite was swallowed, because an error would have made the client create a second room.

**Fix.** A failure that may pass fails the request, as on Synapse. An equal request goes on with the same room and the invites that it lacks, if its user is still joined.

**Test.** The scenario `new-room-s-invite-is-made-or-refused`.

**Cost.** One dead server fails the request each time, although the room and its other invites are made. After a restart, the retry makes a second room.
