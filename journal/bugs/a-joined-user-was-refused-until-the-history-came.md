# After a join that got 200, its user was refused, and a leave got 200 without leaving

**How it showed.** Without witnesses, a send, a page and a leave each got 403 while the history was on its way. If the server held
the room from an earlier stay, the leave got 200 and the user stayed joined.

**Found by.** Three models, which tested the client API, joins, and a record of all clients under faults.

**Cause.** A join is answered once another server has taken it. The index, and the old copy of the room, knew nothing of it yet.

**Fix.** `join/pending.rs` knows a join that the room lacks, and `has_waiting_join_of` one that waits in it. While there is one,
that user's requests get 503, and its list has the room as unavailable. A copy that still has this server out gives no present
state.

**Test.** `tools/known-issues`: `user-is-not-refused-after-its-join-got-200`, `acknowledged-leave-leaves`,
`returning-resident-does-not-refuse-its-verified-user`.

**Cost.** The user cannot leave before the history is here.
