# A member that became a resident answered from before its own acknowledged write

**How it showed.** Its witness and its feeder were down, and it was asked to become a resident through a server that lagged. It gave 200 with the old topic.

**Found by.** A model that tested the latest fixes.

**Cause.** [A member that stays read-only](vanished-heads-kept-a-member-from-becoming-a-resident.md) handed over to any room that had its bans.

**Fix.** That room must also have, or be able to take, every state event that the member may have acknowledged.

**Test.** The scenario `new-resident-denies-none-of-its-acknowledged-events`.

**Cost.** If a parent of such an event has vanished for good, the member stays read-only. A membership that has ended still hands over without this check.
