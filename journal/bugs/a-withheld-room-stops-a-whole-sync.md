# A withheld room stops a user's whole sync

**How it shows.** A member's room is withheld from a user whose invite is older than her account. While the member is cut off from that room's residents, each `/sync` of hers gets 503, also for her other rooms.

**Found by.** A model that attacked the fix.

**Cause.** `doubts_about` passes on the error of `past_of`, and a sync asks it about each withheld room.

**Fix.** None has been tried. A sync could take the error as `Doubt::Unanswered`. The other callers must keep it, since `require_own_name` ignores that doubt.

**Test.** The scenario `withheld-room-stops-no-sync-of-the-others`, which is expected to fail.

**Cost.** That user gets no news until a resident answers.
