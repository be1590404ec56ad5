# `createRoom` gets 200, and its invite is never made

**How it showed.** A direct chat was opened while the other server restarted. Only a field that no client reads said that the invite had failed.

**Found by.** A model that tested the client API.

**Cause.** Every failure of an invite is swallowed, because an error would make the client create a second room.

**Fix.** None yet. One attempt failed the request, and let an equal one go on with the same room. It was undone, since it was worse: every "start chat" has the same body,
so a later one got a room that was in use, and the invited user read its history. A dead server also failed the request for good. Left to try: store the invite as owed.

**Test.** The scenario `new-room-s-invite-is-made-or-refused` is expected to fail. `new-room-is-not-an-old-one-with-its-history` and
`room-can-be-made-although-an-invited-user-s-server-is-gone` guard against that attempt.

**Cost.** None.
