# A withheld room stops a user's whole sync

**How it showed.** A member's room is withheld from a user whose invite is older than her account. While the member is cut off from that room's residents, each `/sync` of hers gets 503, also for her other rooms.

**Found by.** A model that attacked the fix.

**Cause.** `doubts_about` passes on the error of `past_of`, and a sync asked it about each withheld room. So did `require_own_name`, before every request.

**Fix.** A sync asks about its withheld rooms in a task of their own, and waits two seconds for that at most. A room that fails stays withheld, and a slow one comes with a later sync.
A withheld room that fails while the sync is put together counts as `Doubt::Unanswered`. `require_own_name` leaves withheld rooms out, since each has answered once. Reading or writing such a room still needs its answer.

**Test.** The scenario `withheld-room-stops-no-sync-of-the-others`.

**Cost.** While that room's residents drop packets, each sync of that user begins two seconds late.
