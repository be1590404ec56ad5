# A join that a contact leaves waiting while we fetch the history outlasts its server's ban

**How it showed.** B joined through a hostile Matrix server, which held back one parent of B's join. Meanwhile it pushed a message that cited a second user's join, and handed that join out without an ancestor.
Then it let B finish. It was banned and the room was closed. When the ancestor came, the join resolved, and the server read new messages on B.

**Found by.** Somebody who made or tested the fixes after `9ed6d44`. Who it was is not recorded.

**Cause.** [A waiting join is judged again](a-waiting-join-outlasts-a-ban.md) only if the ledger says who has brought it. A room that is not whole took its history from its contacts without such entries,
and what still waited when it became whole counted as the operator's.

**Fix.** `door/fetched_joins.rs` notes who has brought each join that has to wait in such a room. It resolves as it wakes, as before. Once the room is whole, and before any event can wake, those that still wait get entries in the ledger.
A noted join counts as unacknowledged from the start, or a replica would take it on our word and hand it back as saved. The note goes when the operator or a replica brings the join, or when it has an assumed answer.

These were weighed and dropped:

- *Give every waiting join an entry, [as in catching up](a-join-from-catching-up-outlasted-a-ban.md).* Matrix hands history out backwards, so that is every join of the room. Each would wake within a budget, and be judged against a part of the history.
- *Take no message that lacks ancestors until the room is whole.* A contact that runs roomstate could presumably name the join among its forward extremities instead.
- *Give entries to all joins that wait when the room becomes whole, without notes.* Some of those were acknowledged, such as a replica's copies and what is left of a damaged file.

**Test.** `plain::a_join_that_the_contact_has_left_waiting_in_the_history_is_judged_again`.

**Cost.** While a history comes backwards, each of its joins has a row in the new table `fetched joins`, and its ID in memory. One job deletes them all when the room is whole. That has not been measured in a large room.
Replicas get such a join only once it has resolved or has an assumed answer. A join that an earlier version has left waiting has no note, and is kept.
