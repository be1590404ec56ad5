# One message from a stuck resident lifted a ban on Synapse

**How it showed.** While a resident was down, a moderator banned a user and was demoted, and an invite was redacted. The resident could not get past that invite. Its user's next message, on the old parents, made Synapse merge, and the ban lost.

**Found by.** A model that held the documented limits against the promises.

**Cause.** A stuck resident offered no parents to others, but still used them itself. [We had chosen that](../old-parents.md), so that nobody could silence it.

**Fix.** No event is made or saved while a server that the operator chose has shown events that do not resolve here. A send first waits up to five seconds for them. One table in `crates/node/src/rooms/outdated.rs` says which doubt stops which act. A leave or a ban on old parents does the same harm, so neither is exempt.

**Test.** The scenario `stuck-resident-s-message-resets-nothing-on-synapse` in `tools/known-issues`. `stuck::a_resident_makes_no_event_of_any_kind_until_it_has_what_its_matrix_contact_has_sent`.

**Cost.** Whoever can make the chosen server build on a gap, which any member can, stops our users' sends in that room until the operator names it in `assume.from`.

## Beside a server that nobody chose

That fix left out a Synapse that had joined through us, since its word must not silence us.

**Fix.** A fork undoes a ban only if its sender has lost the power since. The event that took the power is signed by somebody above moderators, and our own state says who those are. So events and templates
stop while such a *demotion* waits. Every later event cites new power levels, but none need cite a moderator's kick, so after a purge the demotions are sought in that server's state. They go through the door, and nothing is assumed.
Likewise a refusal of all our users counts from a server that had the power to shut us out.

| Option | Why not |
|---|---|
| Cite only Synapse's forward extremities | Nobody here could judge that event |
| Choose other old parents | Any event from before the gap puts the ban in conflict |
| Treat every administrator's server as chosen | Any member can make it build on a gap, and would silence us with that |
| Send the ban again afterwards | We cannot see it, and our users may lack the power |

None of those was built.

At first a start took every waiting event of such a server for a lasting gap. A model that tested the stores then had an administrator's server vanish in the middle of a push, and each restart silenced the room.
Now a gap is stored once it has lasted, and anything else counts for 30 seconds: `restart-after-an-administrator-has-vanished-needs-no-operator`.
It also undid `accept-loss` by handing over the withheld parent, since the dismissal was read from events that still waited. Now their senders are kept: `dismissed-signer-silences-nobody-again`.

**Test.** The scenarios `message-resets-nothing-on-a-synapse-that-joined-through-us` and those of `tools/known-issues/unchosen_servers.py`.

**Cost.** Any change of the power levels behind a gap stops our users' sends, even a promotion. A hostile administrator can do that on purpose, until one of our users demotes it or the operator runs `accept-loss`, and can delay each send by five seconds.

## An event that Synapse dropped

If no demotion waited, an event was acknowledged. Synapse dropped it if it had purged its parents, and got it only once the gap was crossed.

**A refusal that was undone.** It is in commit `bb4f1241`. Any follower can claim to lack our events, so that counts only from a server whose user could stop our sends anyway, by a waiting demotion. A gap alone is not enough, since any member can make an honest Synapse build on one.
That server is asked for its state at [up to four events](unasked-events-lifted-bans.md) that it has had. `GET /event` would not do, since a purge leaves outliers. If it has none of them, and has one beyond the gap, sends get 503.

After a routine purge, [a plain member could make all three questions fail](unasked-events-lifted-bans.md), and so silence our users. A fourth question closed only a part of that. An attack that had been stopped must not succeed, so the refusal went.

**A limit.** `message-behind-a-purged-gap-arrives-or-is-refused`. The message [stays owed until the gap is crossed](../carrier.md#behind-a-gap), and an alert names the cure. What follows shows why the message cannot be carried over.

**What failed.** Synapse fetches the parents of a pushed event only if that is deeper than its purge, and nothing checks a depth. So we made the [dummy event that cites a dropped one](events-whose-parents-synapse-had-purged-never-arrived.md)
deeper than that server's waiting events, unless a demotion waited. The message arrived. But a model that attacked the fix had Synapse's merge undo a join, a ban and an invite: the search for demotions skips some servers,
and plain users' entries can be reset too. Those are the scenarios of `tools/known-issues/deep_dummies.py`.

Doing it only for a gap without any state event passed them all, and delivered in four seconds. It was undone as well. Once Synapse has our branch it merges all our later messages, which could reset what comes later in the same gap.

## A member's message

A witness took a member's event without any of those checks, and passed it on to Synapse.

**Fix.** It puts a new event off for the same reasons as its own. That alone would only delay the reset, since the member offers its event until the gap is gone. So in a room that has put one off, or has an assumption,
the witness also refuses an event whose fork would undo a later entry. Short of a crossed gap it refuses no restriction for that: at first it did, and a moderator could dodge its ban (`moderator-cannot-dodge-a-member-s-ban`). Doing that in every room would cost a merge for each late event, and was not built.

**Test.** The scenario `member-s-message-behind-a-gap-lifts-no-ban`. Its gap is purged, so before the fix the message was acknowledged and never arrived.

**Cost.** Members fall silent with their witnesses. A witness that restarts after a gap was filled takes the event like any late one.

**Still open.** [A member's parents never move beyond a crossed gap](a-member-falls-silent-beyond-a-gap.md).
