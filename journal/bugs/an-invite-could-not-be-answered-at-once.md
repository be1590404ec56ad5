# An invite that was answered at once got 403, or its decline was lost

**How it showed.** On a server that was in the room already, a bot answered each invite as soon as its sync showed it. Joins got 403, and declines got 200 without an event.

**Found by.** A model that tested the client API, a model that checked a record of all clients against the promises, and a model that tested rooms shared with Synapse.

**Cause.** An invite is shown once it is signed, which is before its event is in our copy. Only that copy was asked.

**Fix.** A refused join waits two seconds for the invite, and then goes through the inviter. A decline does so at once. That holds only for an inviter that is in the room, and never for a user who is joined.

**Test.** The scenarios `invite-can-be-answered-as-soon-as-it-is-shown`, `invite-can-be-accepted-at-once` and `listed-invite-can-be-accepted`.

**Cost.** With a `txn_id`, such a join gets 503 until the invite is here.

**What the first fix got wrong.** A model that tested it found that any server in the room could have us sign a join for a user whom our copy had banned, by an invite that it never sent. Such a user now only waits for the events.

**A newcomer.** The promise check showed the same on a server outside the room, with seed 631: the inviter itself had yet to save the invite. A client's refused join is tried once more after two seconds, if its user has an open invite.
The test is `newcomer-accepts-an-invite-before-its-inviter-has-saved-it`. An inviter that is slower still refuses, and the user has to ask again.
