# A member's second message passed its witness's guard at a gap, and undid a join on Synapse

**How it showed.** Within a gap a user joined and the room was closed. One message of a member was put off or refused. Two in a row, or five at once, got through, and Synapse's merge undid the join. So did one message after the member's restart, and a ban beyond the crossed gap.

**Found by.** A model that tested the fixes to gaps. The restart and the ban were found while fixing it.

**Cause.** A member called every event of its outbox but the last committed, and after a restart all of them. The witness took those before it looked for a reset. It also refused no restriction.

**Fix.** A delivery also says how many events may have been acknowledged, and only those pass the guard. The member stores which event is the first that no witness has saved, so a restart changes nothing. A refusal drops that event and all later ones.
A restriction that passes takes its ancestors along, or a moderator could stop its own ban by having one message put off. Beyond a crossed gap a restriction is refused like any event: the member is about to be read-only there anyway.
When a member becomes a resident, its room puts the outbox to the same guard. No scenario shows that part.

**Test.** The scenarios of `tools/known-issues/members_beyond_gaps.py`, and `member-s-ban-gets-past-its-own-messages-that-are-put-off`.

**Cost.** A send makes one more commit on the member before it is acknowledged. Marking only events that were put off would spare that, but would miss a member that is killed while its witness is silent. `deliver` has a new optional field, and a member or a witness of an earlier version behaves as before.

**A ban behind a message.** A model that tested this fix found that beyond a crossed gap, a ban still took an earlier message past the guard: it passed because its parent was not stored yet.
There each event is now guarded in turn. The scenario is `member-s-ban-behind-a-message-beyond-a-gap-undoes-no-join`.

**A false refusal.** The same model found that a restarted member took its unacknowledged events for ones that no witness has. When its membership ended, their retries were told that they were refused, although the room had them.
They stay owed again, as before this fix. The scenario is `retry-after-a-crash-and-a-new-join-is-not-refused`.
