# Events that nobody had asked for lifted bans, and two guards went too far

**How it showed.** One fix for purges and redacted power levels made five things worse.

1. The dummy event for a muted user lifted a ban on Synapse.
2. So did a reader's second leave.
3. The kick under redacted levels lifted an administrator's concurrent ban, on every server.
4. Once the creator of a room of version 12 had left, redacted levels were never sent again, and the room split.
5. After a routine purge on an administrator's Synapse, a plain member could have our sends get 503.

**Found by.** A model that attacked the fix.

**Cause.** The first two had Synapse merge an old branch. That merge was judged against our own parents, which hold that branch, so it always seemed harmless.
The kick had the present time, so at equal power it was applied after the ban, as an unban. A creator outranked our users even when it was gone.
And of the three events at which Synapse was asked for its state, two were purged, and the member had kept the third from it.

**Fix.** The first two are undone. The kick has the create event's timestamp. Only joined creators count. The [refusal behind a purge](a-stuck-resident-s-message-lifted-a-ban.md#an-event-that-synapse-dropped) is undone too.

**What failed.** Asking Synapse also at the last forward extremity that both had. That helped only if it was shown after the purged events, and the attack still succeeded in 3 of 3 runs.

**Test.** The scenarios of `tools/known-issues/unasked_events.py`.

**Cost.** [A muted user's events and a reader's leave](events-whose-parents-synapse-had-purged-never-arrived.md#if-our-users-may-not-speak) again fail to reach a Synapse that has purged their parents.
The kick shows an old date. A creator who joins again and changes the levels at the same time as the renewal can lose that change. A message behind a purged gap is again acknowledged, and does not reach Synapse.

## What remains

Nothing of the first two. The dummy events for a last user who had left, and for a user who could still speak, were judged against our own parents too, and the latter lifted such a ban: `speaking-user-s-late-dummy-lifts-no-ban`.
[The carrier](../carrier.md) has replaced them all, and is judged by the state at the follower's extremities. It also delivers a muted user's events and a reader's leave.
