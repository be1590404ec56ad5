# Redacted power levels, and the order of arrival

## The problem

A redaction takes the levels for notifications out of the power levels, and before room version 11 the level for invites. Synapse then judges by what is left, and we judge by the whole event.
[Sending the levels again](bugs/a-user-could-make-events-that-split-the-room.md) closes that window in most rooms. Three scenarios still split a room from Synapse:

- `power-levels-that-synapse-redacts-split-no-room`
- `invite-under-redacted-power-levels-splits-no-public-room`
- `edit-of-redacted-notification-levels-during-an-outage-splits-no-room`

Two Synapses agree in such a room, because both get the redaction first. So the split is ours, and it took a reason to leave it.

## Why no verdict can follow Synapse

Synapse's verdict depends on whether it has obeyed the redaction when the event comes. That redaction need not be an ancestor of the event. Our first promise is that the state at an event
is a function of its ancestors, so that two servers with the same events give the same answer, and a certificate can prove it.

## Options

| Option | Result |
|---|---|
| Judge by the stripped levels if their redaction is an ancestor | Not built. It is a function of the ancestors, and would mend these three scenarios. But it needs a new rule set, since every seal and certificate gains an input. Whether Synapse obeys a redaction also depends on its state at the time, so the split would only narrow. |
| Let an event wait if it fails under levels that are redacted here, and cross it as a gap | A prototype. The runs are below. |
| The same, but let another resident's word end the wait | Not built. A verdict would depend on whom a server hears. |
| State the limit | **Chosen.** |

The prototype changed no resolved verdict, and with a source to follow it made all three scenarios hold. It broke two things that matter more.

| Scenario | Today | With the prototype |
|---|---|---|
| `arrival-order-of-a-redaction-changes-no-answer`. There is no Synapse. A plain member sends power levels that fail. One resident gets them before the redaction, and the other after it | Both reject them, and agree | The first rejects them and builds on that. The second waits, and **cannot resolve the first one's next message** |
| `moderator-gains-no-power-by-a-redaction`. A moderator on the source redacts the levels, and gives itself 9000 | Rejected | The crossing took the event unjudged, and **the moderator had 9000** |

The second could be mended by judging that event by the stripped levels. The first cannot: whether an event waits would depend on what has arrived, and any plain member could use that to part two residents.
Both scenarios now guard against such a change.

## What it costs

It takes a moderator on another homeserver to redact the power levels in force, since roomstate refuses to. The split is then as wide as what Synapse has accepted: one invited user, or, after a change of the levels, all later events.
