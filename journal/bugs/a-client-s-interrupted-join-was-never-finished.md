# A client's join that a crash had cut short was never finished

**How it showed.** The room had the user joined. Its own server said that it had left, knew no contact for another try, and nobody could invite it again.

**Found by.** The promise check's layout `mixed`, seed 3.

**Cause.** A signed join goes on only when somebody asks again. An operator is told so, with `maybe_saved`. A client is not, and its invite, which named the contact, had ended with that join.

**Fix.** A client's request is stored with its contacts. While it has a signed and unverified join, the server asks them whether that has the user in the room, and if so goes on with it. It signs nothing for a join that no contact claims.

**Test.** `client-s-join-is-finished-after-a-crash` in `tools/known-issues`.

**Cost.** Two writes for each client's join of a remote room. Silent contacts are asked for a week, at last every five minutes, and their word brings at most eight tries in one run.

**What the first fix got wrong.** A model that tested it found that a user who had declined meanwhile was put into the room all the same. A leave is now noted in the stored request, and is made through the contacts if the join turns out taken.
The test is `user-who-has-declined-is-not-joined-later`.
