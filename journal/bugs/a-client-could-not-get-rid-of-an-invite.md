# A client could not get rid of another server's invite

**How it showed.** After a decline or a withdrawal the room came under `leave` without any event, and matrix-js-sdk kept it as an invite.

**Found by.** A model that tried other projects' bug reports and real clients.

**Cause.** Clients take their membership from events, and a room that is not held has none.

**Fix.** A stand-in leave is given whenever the room comes under `leave` without the user's own entry.

**Test.** The scenario `declined-invite-ends-for-the-client`, which applies events as that library does. The library itself was not tried again.

**Cost.** None known.
