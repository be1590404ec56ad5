# A user could make events that split the room for good

**How it showed.** A moderator redacted the ACL. We kept it whole, and Synapse stripped it to one that denies all servers. An ACL with `deny` and no `allow` got 200, and its repair never reached anybody. After a redaction of the power levels of a version 10 room, Synapse let in a user whose invite we rejected.

**Found by.** A model that tried other projects' bug reports and real clients.

**Cause.** Only the authorisation rules were checked. Synapse also refuses to make some events that they allow.

**Fix.** `require_harmless` runs wherever an event is made, also for the local API and a room's first events. It refuses an ACL that denies this server, a tombstone that names its own room, and the redaction of a create event or an ACL, as Synapse does. It also refuses to redact the power levels in force if that would lower the level for invites. Synapse's other guards concern the form of messages, relations and retention, and split no room.

**Test.** The table in `rooms/present/condition.rs`, `clients::writing::each_write_is_judged_by_what_it_cites_on_a_resident` and `…_on_a_member`, and the scenarios `redacted-acl-shuts-nobody-out`, `acl-without-allow-can-be-mended` and `redacted-power-levels-split-no-room`.

**Cost.** A member asks a resident for the ACL before it redacts an event that it has not stored. A user of Synapse can still redact the power levels, and the two then differ until somebody sends them again.

## When Synapse's user redacts them

We now send the levels again at once. That had been put aside because the new event could win against a concurrent demotion. It cannot if it is applied first, so it is sent only by a user whom nobody outranks, and with the original's timestamp.
The scenario is `power-levels-that-synapse-redacts-are-sent-again`. It costs an event that nobody has asked for.

A model that tested the connectors found two holes in that:

- Only a commit that a follower had delivered was looked at, so a redaction that came from another resident was missed. Now every commit of a room with followers is, and a failure is tried again: `power-levels-that-were-redacted-during-a-restart-are-sent-again`.
- Redaction also strips `notifications`, in every room version, and the rules read that when the levels change. It now counts like the level for invites, if it is above what such a change takes:
  `synapse-s-edit-of-redacted-notification-levels-splits-no-room` and `our-edit-of-redacted-notification-levels-splits-no-room`.

The next tester found that the renewal itself did harm, now that it ran in every version:

- It overlooked the creators of version 12, who are not listed. So it was applied after a creator's concurrent change, and undid that: `renewal-of-levels-undoes-no-change-by-a-creator` and `renewal-of-levels-undoes-no-demotion-by-a-creator`.
- To Synapse it adds the lost levels. If one was above its sender's, Synapse rejected it and all our later events. Its sender must now have them all: `renewal-of-notification-levels-splits-no-room` and `renewal-by-the-highest-user-below-a-lost-level-splits-no-room`.

## An invite that comes before the new levels

We built the new levels on the parents of the rejected invite, so that Synapse's merge would judge that by them. It failed, and was undone: Synapse kept the join. A merge judges a join by the invite that it cites, if the state has no entry for its user.

**Fix.** Once the levels are whole again, the same user kicks whoever has joined by such an invite. Both sides accept that. It takes a join that the kicked user's own server has signed, and that user must be out here,
so no member can have anybody else kicked. Beyond 256 such events in a room there are no kicks. Nor is there one for a user whom Synapse may have banned, since the kick would lift that.
It still [lifted a concurrent ban](unasked-events-lifted-bans.md), until it was backdated.

**Test.** The scenarios `invite-under-redacted-power-levels-during-an-outage-splits-no-room` and `invite-right-after-redacted-power-levels-splits-no-room`.

**Cost.** A kick that nobody has asked for, also for joins from before the upgrade. Its user has read the room until then, and what it has sent stays rejected here.

## A member's user

A member did not send the levels again. It now makes the same choice as a resident, in `author/redacted_levels/choice.rs`, and the timestamp travels in the draft's `Condition::Backdated`.
It looks its own records up when the timeline of a room with redactions moves, and asks nobody unless the levels are a target. It sends no kicks, since it never sees rejected events.
The scenario is `member-sends-redacted-power-levels-again`.

## What stays

These are [stated limits](../redacted-power-levels.md).

- A room whose highest user is not ours: `power-levels-that-synapse-redacts-split-no-room`.
- A public room: `invite-under-redacted-power-levels-splits-no-public-room`. The kick cannot cite a join that is rejected here, so any merge on Synapse would apply that join after it.
- A change of the levels that comes before ours: `edit-of-redacted-notification-levels-during-an-outage-splits-no-room`. All of Synapse's later events cite it, and no event of ours can be allowed on both sides and replace it there.

Synapse judges that invite by whether the redaction had arrived, so two Synapses can differ too. No function of an event's ancestors agrees with both.
Judging by the stripped levels once their redaction is an ancestor would thus only narrow the split. It was not built, since the step function, the seals and every certificate would need a new input, under a new rule set.
