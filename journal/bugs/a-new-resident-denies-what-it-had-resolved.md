# A new resident denies an event whose state it had given as a member

**How it showed.** A member gave the state at an event that was not in its feed, on its witnesses' word. It then fetched the room from a resident that lagged, and answered 404 for that event.
The `next` link of a page of entries at that event was 404 too.

**Cause.** The handover waits for the feed's heads, and not for what the member was asked about. [The list of such events](a-new-resident-gave-a-link-that-it-could-not-serve.md) serves only `history` links.

**Fix.** None has been tried yet. Every endpoint could treat a listed event that the room lacks as not yet resolvable.

**Test.** `new-resident-denies-no-event-that-it-has-resolved`, in `tools/known-issues`, is expected to fail.

**Cost.** None.
