# A resident was asked only for events that it lacked too, so scattered events resolved at three a second

**How it showed.** Clients posted one room's events to three residents during a partition. Two minutes after the heal, 14,340 of 15,467 acknowledged events were unresolved.

**Found by.** [The promise check](../../tools/promise-check/README.md).

**Cause.** A request names 128 missing events, and those that the server's own deliveries wait for came first. With three residents, many of those are at the third. Once there were 128 of them,
each request named nothing else. That had gone unseen, since each resident soon fetched them and passed them on. But a waiting join is [no longer passed on](a-waiting-join-outlasts-a-ban.md), and most of these events were joins.

**Fix.** They still come first, but leave half of each request to the other missing events. Started on the disks of that run, the three residents resolve everything in 12 seconds.

**Test.** `converging::a_resident_is_asked_for_what_it_has_although_its_events_wait_for_many_that_it_lacks`.

**Cost.** While a member keeps many made-up events missing, a request names only 64 of an honest server's missing ancestors, in place of 128.
