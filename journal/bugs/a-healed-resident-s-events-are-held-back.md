# After a large heal, all that a resident sends is left out of the others' events and of members' state for ten minutes

**How it showed.** B was cut off while 34,000 users joined on A. One of B's users spoke shortly before the heal, and one after it. Then Bob joined on B. A showed him at once, but its events lacked his join for 592 seconds.
In a smaller room with a lower `limits.ancient_entries`, a member lacked the join after 130 seconds, which broke [the promise that it recovers](../../docs/promises.md). It showed Bob's messages, and said `stale: false` and `unmerged: 1`.
When A closed the room a minute after it had shown the join, Bob was out. No attacker is needed.

**Found by.** A tester of the fix for [a heal that passed over a server's own events](a-heal-passed-over-own-events.md), which caused it.

**Cause.** A user's event descends from its server's earlier events. If those are on a branch that has become ancient, the event is a costly merge.
Every other resident [held that back](ancient-merges-held-back-bans-and-joins.md) for ten minutes, with all its descendants, unless a restriction was among them.

**Fix.** The ten minutes are there so that every resident can work off a supply of such merges. One needs far less. So all are let go of once no further one has come for a minute for each that is held back.
A supply is held back as before, and so are the merges of a maker that has made too many, and those that a restart finds.

Leaving our own messages out of the event was not built. It would not help a server with a state event on the ancient branch, nor one whose own side has settled, and which therefore merges the other.

**Test.** `the_one_costly_merge_of_a_heal_is_built_on_after_a_minute_but_a_supply_is_not` in `crates/protocol/src/parents/tests.rs`.

**Cost.** A resident that needs more than a minute longer than we do for one costly merge now waits for it with our events.
The healed resident's events still stay unmerged for a minute, or a minute for each resident that makes such a merge, and ten at most. Members lack them meanwhile, and closing the room in that time can undo a join among them, as it can any concurrent join.
