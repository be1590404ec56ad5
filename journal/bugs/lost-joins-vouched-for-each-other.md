# Two servers whose joins had lost together vouched for each other

**How it showed.** Two servers joined through a third while the room's admin, who was cut off, closed the room. Each had named the other in `via` too. The admin's server denied both joins, and both said `caught_up: true` for good.

**Found by.** A tester of the core.

**Cause.** One yes [overrules a denial](a-join-that-no-server-of-the-room-took-stood.md), and every contact or witness could give it. One that had come in on the same branch always did, and so did a replica.

**Fix.** A server that shares with us vouches only if it was in the room before the join, or is a named mirror and no replica. So no two joins rest on each other.

**Test.** `lost_joins::contacts_that_have_lost_together_do_not_vouch_for_each_other` and `replicas_that_have_lost_together_do_not_vouch_for_each_other`.

**Cost.** A contact or a witness that has joined after us can no longer overrule [a liar](one-old-server-had-every-join-withdrawn.md).
