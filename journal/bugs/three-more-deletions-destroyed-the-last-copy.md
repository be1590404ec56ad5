# Three more unforced deletions destroyed an event's last copy

**How it showed.** With one server down, a resident counted on another server's replica, which then deleted the room too. After a move, a server counted on a silent one that had deleted it. A member deleted a message that its restored witness had lost.

**Found by.** A model that tested the operator's tools.

**Cause.** A replica without a user guards no third server's events, and still passed for a holder. A silent server that had not been met was taken to have what it had made. A member had no guard.

**Fix.** The residents with a user must have the events too, if there are any. If no unmet server answers and several are silent, none is believed. A member hands its newest event to its witnesses, and refuses unless enough have saved it.

**Test.** The scenarios in `tools/known-issues/last_holders.py`.

**Cost.** More deletions need `--force` while other servers are down, and so does a member's whose witnesses have left the room (`member-deletes-a-room-that-its-witness-has-left`, which is expected to fail).

**What failed.** At first the unmet servers were not asked once those residents had all deleted the room, and that scenario failed in three runs of ten.

A model that tested this fix found that a member asked only about events that its heads lead to, and counted no notice of a kick. It now offers its outbox and its owed events too (`member-s-deletion-destroys-no-event-that-waits-on-a-restored-witness`), and counts notices, which has no test.
It also showed the price of distrusting silent servers: `last-resident-deletes-a-room-while-two-members-are-down` is expected to fail.

## A membership that has ended, or is suspended

A member whose membership had ended asked nobody, for fear that its witnesses would refuse it for good. That guess was wrong: a resident confirms an event that it already has, whoever delivers it,
and a notary still signs the former member's heads. So the exception is gone. A suspended membership, and the events that an earlier one has left to a resident, were not counted either. Nobody can be asked
about those, so all that are kept count as undelivered.

The tests are `former-member-s-deletion-destroys-no-event-that-its-witness-has-lost` and its twin for a suspended member. Two scenarios named `former-member-deletes-a-room-…` guard the other side, for witnesses and for notaries.
