# A client's join got round `fetched_events`

**How it showed.** A second user asked while the first one's join was failing, and stayed in a room over the limit. A join on a room's notaries fetched a history of any size.

**Found by.** A model that tested the client API, and one that listed what the documents admit.

**Cause.** A join that had not passed yet made the room count as known. And any witness lifted the limit, although a user who picks the room picks its notaries.

**Fix.** Only a join that has passed counts, and only the operator's witnesses lift the limit.

**Test.** The scenarios `join-beside-a-failing-one-is-held-to-the-limit` and `join-on-notaries-keeps-to-the-limit-of-a-client-s-fetching`.

**Cost.** A client's join on notaries is given up in a room over the limit, since cutting the check short would let a lying notary escape it. The size is still looked at once a second, so what is fetched within one second passes.

**Still open.** The scenario `quickly-fetched-room-is-held-to-the-limit` shows that. The count belongs in the pull itself.
