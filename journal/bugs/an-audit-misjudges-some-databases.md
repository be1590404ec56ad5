# `audit` and `diff` passed databases whose tables contradict each other

**How it showed.** On real Synapse databases both exited with 0 if a forward extremity was moved back by one message. So they did if the current state and the
local members were lost, and the extremity was moved to the create event, or all events were marked as outliers, or the names in `users` were changed.

**Found by.** Somebody who made or tested the fixes after `9ed6d44`. Who it was is not recorded.

**Cause.** Three earlier fixes each looked for one kind of lost row. They believed the stored extremities, the column `outlier` and the server's name, which
decide what is compared at all.

**Fix.** Whatever decides that is now held against the events. A room is `incomplete` unless all of this is true:

1. Each event is either an outlier or has a state group. Some event is no outlier, or nothing could be compared.
2. Each extremity was accepted as it arrived: not backfilled, rejected or soft-failed. No such event has replaced it.
3. Each such event that nothing builds on is an extremity, unless it is older than all of them, or a later event is more than 20 deeper.
4. The room has a current state and extremities, or it was left: all users have one server name, a user of that server has joined at some time, and none is
   joined in the resolution of the extremities, or without any, of the newest events.

The order of arrival is `stream_ordering`, or for a former outlier its place in `ex_outlier_stream`. The rules were first too strict: Synapse stores no edges for
a rejected event, so an extremity can stay behind one. Letting only accepted events count as the deeper one in rule 3 was tried too, and blamed a sound Synapse.

**What no audit can tell.** In each row, a sound Synapse leaves the same rows as the damage does, so both must get the same answer.

| The damage | The sound run |
|---|---|
| Events are gone, with their states, and the extremities and the current state fit the rest | They never arrived, and Synapse was told the state after them. Or the whole database is older |
| Old events are outliers and have lost their state groups | The history was purged |
| The oldest extremities are gone. They add nothing to the current state, or are older than a gap and [gave way to a concurrent change](a-branch-behind-a-gap-is-not-missed.md) | The admin API dropped all but the newest, before the others arrived |
| Likewise another server's extremity, far behind a later event | Synapse gave it up |
| There is a further extremity, on which only backfilled or failed events build | It was one until they came, and no event has been stored since that would replace it |
| The newest events are marked as soft-failed, and the extremity is moved behind them | A spam checker or a policy server had them fail |
| A left room has no extremities | A later join began by deleting them, and failed |
| A state right after a gap is another, with all that follows from it | The other server said so |
| Every user is renamed to a server that has left the room, and both tables are emptied | It is that server's database |

In the two rows about one extremity, the audit does not replay what Synapse's extremities and clock were at each moment, so it excuses somewhat more than Synapse would do.
Every event and state is judged there all the same. A further extremity takes part in the present, so what it undoes is a reset, and a lost one
[must add nothing](a-ban-vanished-with-its-forward-extremity.md). In one case the doubt goes the other way: a purge deletes an event that is less deep than its
parent, which then [looks like a lost extremity](a-purged-child-looks-like-a-lost-row.md), with exit code 3. All this is about the tables that the audit reads.
It does not judge Synapse's others, such as `event_edges` or `room_memberships`, nor rows that no room's events lead to.

**Test.** `crates/cli/tests/real_rooms/databases.rs`: `forward_extremities_pass_only_if_synapse_could_have_left_them`, `no_table_loses_rows_unnoticed`,
`a_room_that_has_lost_its_current_state_and_local_members_is_not_taken_for_a_left_one`, `an_event_that_never_became_a_forward_extremity_is_not_missed`, and against
false alarms `a_forward_extremity_may_stay_behind_a_rejected_event`.

**Cost.** Each event's `prev_events` are parsed once more, and held while its room is read. `ex_outlier_stream` and `un_partial_stated_event_stream` are scanned
for a room that seems to break rule 2 or 3, and `users` for one that was left. A join that failed after it had stored the room's state now gives exit code 3.
