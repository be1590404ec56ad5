# A confirmed decline was never made

**How it showed.** A client declined while the inviter said 503, and got 200. The room kept the user as invited. After a kill in the midst of accepting, the same left the user joined.

**Found by.** A model that tested the clients and connectors. A model that checked records against the promises found the second case.

**Cause.** Any failure closed the invite, so that no inviter can keep a user invited, and nothing remembered the leave.

**Fix.** The leave is stored and offered for a week. It is handed over only if its template cites the declined invite or the interrupted join, and this server knows of no newer invite or join. The interrupted join is given up. Only a user's own decline adds a row, and beyond 1,024 the inviter with the most loses its oldest. Passing the 503 on and keeping the invite was not built: a hostile inviter could say 503 for ever.

**Test.** The scenarios `confirmed-decline-is-made`, `owed-decline-outlasts-a-restart` and `leave-after-an-interrupted-acceptance-is-made`. `late-decline-spares-a-newer-invite-and-its-join` and a unit test of the bound guard the fix itself.

**Cost.** A silent inviter is asked every five minutes for a week.

**Still open.** The row is on one disk: `owed-decline-outlasts-a-lost-disk`. Making it a copied table has not been tried.
