# A member that joined just after a backlog was stale for 40 seconds

**How it showed.** In one of sixteen runs it said `unmerged: 1` for 43 seconds, in a room where nothing happened.

**Found by.** The set-up of the scenario `backdated-events-do-not-empty-a-member-s-timeline`.

**Cause.** The room's graph showed it. A resident that still expected more of the backlog had built on an event 1,500 before its end, and the join followed. That made a lagging branch, and feeds leave
those to other events for 30 seconds before a dummy event merges them.

**Fix.** In a room that has been quiet for nine seconds, they wait three.

**Test.** `parents::tests::a_quiet_room_does_not_leave_a_join_from_amid_a_backlog_to_later_events`, and that scenario.

**Cost.** A few more dummy events in quiet rooms. Such a member still says `stale` for some 15 seconds, which is true.
