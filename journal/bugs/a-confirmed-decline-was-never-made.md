# A confirmed decline was never made

**How it showed.** A client declined while the inviter said 503, and got 200. The room kept the user as invited. After a kill in the midst of accepting, the same left the user joined.

**Found by.** A model that tested the clients and connectors. A model that checked records against the promises found the second case.

**Cause.** Any failure closed the invite, so that no inviter can keep a user invited, and nothing remembered the leave.

**Fix.** The leave is stored and offered for a week. It is handed over only if its template cites the declined invite or the interrupted join, and this server knows of no newer invite or join. The interrupted join is given up. Only a user's own decline adds a row, and beyond 1,024 the inviter with the most loses its oldest. Passing the 503 on and keeping the invite was not built: a hostile inviter could say 503 for ever.

**Test.** The scenarios `confirmed-decline-is-made`, `owed-decline-outlasts-a-restart` and `leave-after-an-interrupted-acceptance-is-made`. `late-decline-spares-a-newer-invite-and-its-join` and a unit test of the bound guard the fix itself.

**Cost.** A silent inviter is asked every five minutes for a week.

## After a lost disk

The row was on one disk, while the closing of the invite was copied. It is now a copied table, and has its copies before the invite is closed. Without them the request gets 429, and the invite stays open for the retry.
A disk can still go between the two steps. So each offer first closes the very deliveries that were declined, and a later one is a new question.
At first those were chosen by time, and a tester showed that a clock which is put back then deletes a new invite (`owed-decline-closes-no-later-invite`).

The scenarios are `owed-decline-outlasts-a-lost-disk` and `decline-is-not-confirmed-from-one-disk`. It costs one more round to the replicas, and a decline with both the inviter and the replicas down has to be repeated.
