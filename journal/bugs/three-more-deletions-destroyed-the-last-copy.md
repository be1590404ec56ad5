# Three more unforced deletions destroyed an event's last copy

**How it showed.** With one server down, a resident counted on another server's replica, which then deleted the room too. After a move, a server counted on a silent one that had deleted it. A member deleted a message that its restored witness had lost.

**Found by.** A model that tested the operator's tools.

**Cause.** A replica without a user guards no third server's events, and still passed for a holder. A silent server that had not been met was taken to have what it had made. A member had no guard.

**Fix.** The residents with a user must have the events too, if there are any. If no unmet server answers and several are silent, none is believed. A member hands its newest event to its witnesses, and refuses unless enough have saved it.

**Test.** The scenarios in `tools/known-issues/last_holders.py`. `former-member-s-deletion-destroys-no-event-that-its-witness-has-lost` is expected to fail.

**Cost.** More deletions need `--force` while other servers are down, and so does a member's whose witnesses have left the room (`member-deletes-a-room-that-its-witness-has-left`, which is expected to fail).

**What failed.** At first the unmet servers were not asked once those residents had all deleted the room, and that scenario failed in three runs of ten.

A model that tested this fix found that a member asked only about events that its heads lead to, and counted no notice of a kick. It now offers its outbox and its owed events too (`member-s-deletion-destroys-no-event-that-waits-on-a-restored-witness`), and counts notices, which has no test.
It also showed the price of distrusting silent servers: `last-resident-deletes-a-room-while-two-members-are-down` is expected to fail.

**Still open.** A member whose membership has ended asks nobody. Its witnesses may refuse it for good, so that the same question would refuse most such deletions.
