# The last draft of a planned demotion undoes another server's bans that this server has already shown

**How it showed.** A had a replica 100 ms away, and B's moderator kept banning users. A's admin demoted or banned that moderator under a `txn_id`, and got 200.
In each of six rounds, four to six bans that A had shown in its present state were gone. Without a `txn_id` none was, nor before there were plans.
The state at each event is still the one that Matrix's resolution gives.

**Cause.** A plan's parents are chosen before its round trip to the replicas. [After three new drafts it goes ahead](a-busy-moderator-lost-acknowledged-bans.md) of other servers' events, which the room has taken and shown meanwhile.
The demotion does not descend from those bans, so the resolution drops them. Had they come one round trip later, they would be lost as well, but A would never have shown them.

**Fix.** None yet, and none was tried. Drafting again without end, or a retry hint, would let the moderator put off their own demotion for ever.
An idea: during the last draft, let other servers' state events that it would undo wait, as our own do. Until then, send such a demotion without a `txn_id`, or send the lost bans again.

**Test.** `planned-demotion-undoes-no-ban-that-was-shown` in `tools/known-issues/plans.py`, which is expected to fail.

**Cost.** None.
