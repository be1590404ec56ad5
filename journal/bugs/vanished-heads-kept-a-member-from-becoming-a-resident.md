# A member whose newest head had vanished could never become a resident, and a suspended one lost its outbox

**How it showed.** Its witness and its feeder were gone with one message. The room was fetched, and all sends got 503. And a member whose operator turned the notaries off
threw away an acknowledged event that only it still had.

**Found by.** A model that tested the core.

**Cause.** The room waited for all the member's heads, which only a feed could move. A suspended membership was erased without a handover.

**Fix.** A member that stays read-only hands over to a room that has all its bans, and says `limited`. Every membership leaves its [owed
events](a-member-s-event-stayed-on-a-banned-side.md) to the room. Those whose parents the room lacks wait outside it, and their retries get 503.

**Test.** The scenarios `member-becomes-a-resident-although-its-heads-have-vanished`, `turning-the-notaries-off-loses-no-acknowledged-event` and
`naming-no-witnesses-loses-no-acknowledged-event`. `member::handover` has the table.

**Cost.** The new resident can lack messages and harmless state that the member has shown, as after any move to another branch.
