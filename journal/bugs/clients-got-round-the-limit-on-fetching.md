# A client's join got round `fetched_events`

**How it showed.** A second user asked while the first one's join was failing, and stayed in a room over the limit. A join on a room's notaries fetched a history of any size.

**Found by.** A model that tested the client API, and one that listed what the documents admit.

**Cause.** A join that had not passed yet made the room count as known. And any witness lifted the limit, although a user who picks the room picks its notaries.

**Fix.** Only a join that has passed counts, and only the operator's witnesses lift the limit.

**Test.** The scenarios `join-beside-a-failing-one-is-held-to-the-limit` and `join-on-notaries-keeps-to-the-limit-of-a-client-s-fetching`.

**Cost.** A client's join on notaries is given up in a room over the limit, since cutting the check short would let a lying notary escape it.

## A history that came between two looks

The size was looked at once a second. The limit is now set before the join begins, and the pull checks it before each step, so a room over it never becomes whole.
The test is `quickly-fetched-room-is-held-to-the-limit`.

## A leave that failed

A model that tested the connectors had a proxy fail the leave past the limit. It was tried once, so the room kept the user joined, whose own leave got 403.
It is now [owed like a decline](a-confirmed-decline-was-never-made.md): `leave-past-the-fetch-limit-outlasts-a-failed-request`. That debt is stored before the join is forgotten, since a crash during the first try lost it too: `leave-past-the-fetch-limit-outlasts-a-crash`.
