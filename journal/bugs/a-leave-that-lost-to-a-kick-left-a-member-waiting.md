# A member's leave that lost to a kick gave its user 503 for good

**How it showed.** A member's only user left, and was kicked at the same time. From then on the room's state got 503. If the member had not yet read the state at the leave, `joined_rooms` and `/sync` kept the room as joined.

**Found by.** [The promise check](../../tools/promise-check/README.md), with seed 73112.

**Cause.** A removed server reads only its removal and that event's ancestors. The member kept its leave as that event. After the merge it was the kick, and every resident refused.

**Fix.** While a removed member asks whether it is back, it also compares the removal that its witnesses name with its own. If theirs does not lead to its own, and no resident answers for that, it gives the state up.
Its clients then get what they get when no last page could be had.

Residents could have allowed the leave as well. But a kicked server can write a leave that cites later events, and would read those.

**Test.** The scenario `leave-that-loses-to-a-kick-ends-a-member-s-waiting`.

**Cost.** One more question to the witnesses for each that a removed member asks. Such a user can no longer read that room's history on this server.

## A kick that is merged later

**Cause.** After its own leave a member asked for two minutes, and again after each start. A longer partition outlasted that.

**Fix.** From then on it asks whenever no resident has answered a request about its last state. That is the only time at which the answer matters.

**Test.** The scenario `leave-that-loses-to-a-late-kick-ends-a-member-s-waiting`.

**Cost.** The first such read still gets 503. While all residents are down, reads cost a question to the witnesses, with pauses that grow to a minute.
