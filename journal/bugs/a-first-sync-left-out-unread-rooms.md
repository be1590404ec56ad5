# A first sync left out rooms that were catching up, or had a loss

**How it showed.** A user's stream gave 200 without a room whose files had been put back. So did a server's first stream after a
plain restart.

**Found by.** A model that went through the limits which the documents admit.

**Cause.** Only the list of rooms asked whether the index could be believed.

**Fix.** A first sync asks the same. It names a room whose log has the user's join as `unavailable`, and gets 503 while a loss may
have taken that join. Later syncs go on, and `not_covered` names every room in doubt.

**Test.** `tools/known-issues`: `stream-does-not-leave-out-a-room-with-a-loss`,
`stream-does-not-leave-out-a-room-after-a-restart`.

**Cost.** While a room has an open loss, users who are not known to be in it get no first sync.
