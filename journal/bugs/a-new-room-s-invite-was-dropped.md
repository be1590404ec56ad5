# `createRoom` got 200, and its invite was never made

**How it showed.** A direct chat was opened while the other server restarted. Only a field that no client reads said that the invite had failed.

**Found by.** A model that tested the client API.

**Cause.** Every failure of an invite was swallowed, because an error would make the client create a second room.

**Fix.** The invites are stored in a copied table before the first is tried, and are owed until each is made or refused, or a week has passed. Storing only the failed ones would leave nothing to answer if the replicas had gone meanwhile.
A late invite is made only if its user has no membership in the room, so it undoes no kick or unban, and a row that comes back from a replica does no harm. A kick by its sender takes it back.

An earlier attempt failed the request, and let an equal one go on with the same room. It was undone, since it was worse: every "start chat" has the same body,
so a later one got a room that was in use, and the invited user read its history. A dead server also failed the request for good. Now only a want of copies fails it, and its retry takes the room only while that is unused.

**Test.** The scenarios `new-room-s-invite-is-made-or-refused`, `new-room-s-invite-outlasts-a-lost-disk` and `late-invite-undoes-no-kick-and-no-ban`. `new-room-is-not-an-old-one-with-its-history` and
`room-can-be-made-although-an-invited-user-s-server-is-gone` guard against the earlier attempt.

**Cost.** A `createRoom` with invites takes one more round to the replicas. A dead server is asked every five minutes for a week, for up to 1,024 invites of one user. The room's users do not see an owed invite, and its user reads the history that any invited user may.

## What a tester of this fix found

- An invite that waited for a slow server's signature replaced a ban and an unban from meanwhile. The entry is now looked at again once the signature has come: `slow-owed-invite-undoes-no-ban`.
- The retry of a kick that had lacked its copies got 403, although it had taken the invite back: `retried-kick-of-an-owed-invite-succeeds`.

## An invite whose answer was lost

The invited server shows an invite once it has signed it. If its answer was lost, the room never had that invite, so a decline ended nothing there, and the next try invited the user again.

**Fix.** Each try brings the same event, which is kept as the plan of a transaction. Synapse passes over an invite that it has seen. A roomstate server takes a repeated invite for a new question,
so the request says that it is retried. The decline of such an invite is then kept for a week, and the retries get 403, which ends them.

**Not chosen.** Ending the invite when its user's server asks for the template of a leave. That request is likely to be lost for the same reason as the answer.

**Test.** `owed-invite-whose-answer-was-lost-stays-declined`, `decline-outlasts-its-refusal-and-restarts` and `owed-invite-stays-declined-on-synapse`.

**Cost.** A late invite has the parents and the date of its first try. If those would undo later changes, a new event is made, which a Synapse user who has declined sees once more.
After a decline on Synapse the room lists that user as invited, as after any decline that reaches nobody.
