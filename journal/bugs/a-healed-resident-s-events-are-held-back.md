# After a large heal, all that a resident sends is left out of the others' events and of members' state for ten minutes

**How it showed.** B was cut off while 34,000 users joined on A. One of B's users spoke shortly before the heal, and one after it. Then Bob joined on B. A showed him at once, but its events lacked his join for 592 seconds.
In a smaller room with a lower `limits.ancient_entries`, a member lacked the join after 130 seconds, which breaks [the promise that it recovers](../../docs/promises.md). It showed Bob's messages, and said `stale: false` and `unmerged: 1`.
When A closed the room a minute after it had shown the join, Bob was out. No attacker is needed.

**Found by.** A tester of the fix for [a heal that passed over a server's own events](a-heal-passed-over-own-events.md), which caused it.

**Cause.** A user's event descends from its server's earlier events. If those are on a branch that has become ancient, the event is a costly merge.
Every other resident [holds that back](ancient-merges-held-back-bans-and-joins.md) for ten minutes, with all its descendants, unless a restriction is among them.

**Fix.** None yet. The earlier fix stays, since without it acknowledged events were undone for good.

A part can be avoided: if the server has only messages on the ancient branch, only a leave or a restriction needs to take them in, since nothing else could hide them.
Merges that are due must then leave them out too, and they must not fall out of the 16 own events that a server remembers. A server with a state event on that branch would still be held back.

**Test.** `member-follows-the-healed-resident` in `tools/known-issues/heals.py`, which is expected to fail.

**Cost.** None.
