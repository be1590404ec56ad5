# The last draft of a planned demotion undid another server's bans that this server had already shown

**How it showed.** A had a replica 100 ms away, and B's moderator kept banning users. A's admin demoted or banned that moderator under a `txn_id`, and got 200.
In each of six rounds, four to six bans that A had shown in its present state were gone. Without a `txn_id` none was, nor before there were plans.
The state at each event is still the one that Matrix's resolution gives.

**Found by.** Somebody who made or tested the fixes after `9ed6d44`. Who it was is not recorded.

**Cause.** A plan's parents are chosen before its round trip to the replicas. [After three new drafts it went ahead](a-busy-moderator-lost-acknowledged-bans.md) of other servers' events, which the room had taken and shown meanwhile.
The demotion does not descend from those bans, so the resolution drops them. Had they come one round trip later, they would be lost as well, but A would never have shown them.

A member did not look at all at what its feed had brought during that round trip.

A planned message could do the same, if both a ban and its moderator's demotion overtook it, or if it entered between the demotion's draft and the demotion. Its fork put the ban in conflict.

**Fix.** Nothing is drafted again and again. If a new plan would undo something, the replicas save that it is *void*. Then one job chooses the parents and admits the event, as without a `txn_id`, so nothing can overtake it.
A void plan only says that the transaction may have an event. A retry finds that event or gets 403, and never makes a second one. A void plan has no words, since a redaction would name the other event.

A resident also resolves a plan's parents with the present, to see whether a later entry is lost. A member makes a plan void if any restriction has come, and that of a restriction or a leave if the state has changed.
For a retry, it has its witnesses resolve the plan's parents with its heads.

Three other designs were weighed:

- A void plan from the start needs one round trip and never forks. But every send that a crash interrupts would end in 403.
- No plan for state events lets a retry after a lost disk make a second ban or demotion, which can undo a later unban or promotion.
- Holding back other servers' events during the last draft would put a wait into every way into a room, and a server would not obey a ban that it holds.

**Test.** In `planning`: `a_demotion_undoes_no_ban_of_another_server_that_was_shown`, `a_member_s_demotion_undoes_no_ban_of_another_server_that_was_shown`,
`a_message_that_a_ban_and_a_demotion_overtake_undoes_no_ban`, `a_demotion_undoes_no_ban_by_passing_over_a_message_from_before_it`, `a_late_retry_of_a_message_undoes_no_ban`,
`a_member_s_late_retry_of_a_message_is_refused_only_if_it_would_undo_something` and `the_retry_of_a_void_plan_makes_no_event_although_it_would_undo_nothing_by_then`.

**Cost.** An overtaken plan takes one more round trip, where it took up to three on a resident and none on a member. Its retry needs a new `txn_id` if the server crashes during that round trip, or loses its disk before the event has a copy.
So does the late retry of a message whose fork would lose an entry, is ancient, or changes more than 1,024 entries. A resident works out that merge in the room's own job, once two state events have overtaken a plan.
A member's retry takes one more question to its witnesses. Rows of `plans` have the new field `is_void`.
