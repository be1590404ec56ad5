# A member's acknowledged message never reached the room, once its notary and its feeder were banned

**How it showed.** A member was cut off with one notary and its feeder, and had a message acknowledged. The other side banned both. After the heal the member talked on
and said `unconfirmed: 0`, and the room never got that message.

**Found by.** A model that tested joins and members.

**Cause.** An event left the outbox as soon as any feed had brought it. When the heads then moved to a branch without it, nothing offered it again.

**Fix.** A member keeps the signed copies of its newest 50,000 events. After each jump of its heads it asks its witnesses whether those still lead to its last event. Any
that they do not lead to is *owed*, counts as unconfirmed, and is offered until they do, or until the witnesses that have saved it sign that heads without it lack
nothing. If the witnesses lack its ancestors, the member fetches those with their signatures and sends them in a Matrix transaction. Owed events outlast a new join, and
go to the room in a handover.

**Test.** The scenarios `acknowledged-event-outlasts-the-ban-of-its-notary-and-feeder` and `acknowledged-event-brings-its-parents-from-a-banned-side` in
`tools/known-issues`. `member::own_tips` tests what is asked about.

**Cost.** A second copy of each own event, and one question to `threshold` witnesses after a jump, every two seconds at most.

**Rejected.** Signing the timeline's copy again would lose a policy server's or an invited server's signature, and a short timeline no longer has it. Having the next
event cite the owed one would hold up the outbox for as long as a parent is missing.

**What remains.** An event whose parents have vanished with all their holders stays owed.
