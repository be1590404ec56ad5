# A moderator and members that claim a backlog keep a ban out of new events for two minutes

**How it showed.** In a large room a moderator banned 21 users a second on a far branch, while three members listed events that do not exist and answered slowly.
The server's own events lacked the first ban for 120 seconds, where 30 are promised. Without those members it took one second. The bans are obeyed meanwhile.

**Cause.** `is_healing` in `protocol/src/parents/mod.rs` outranks the deadline, and a claimed backlog looks like one that is arriving slowly.

**Fix.** None so far, and no new one was tried. Merging at the deadline is what the code once did: each slow resident then merged its own half of a backlog,
and [the storm collapsed](../storm-on-machines.md). A fix has to bound the number of such merges in another way.

**Test.** `events-descend-from-a-ban-within-30-seconds` in `tools/known-issues`, which is expected to fail.

**Cost.** None.
