# After a sync that said `unavailable`, paging back to its token left messages out

**How it showed.** 26 of 30 messages never reached a member's client after a short cut.

**Found by.** A model that tested the core.

**Cause.** A skipped mark has the room's latest extent, which its token's holder never got, and pages stopped there.

**Fix.** Such a token stops no page that goes back, and has expired for one that goes forward.

**Test.** `pages-fill-what-an-unavailable-sync-has-passed` in `tools/known-issues`.

**Cost.** Those pages go on to the room's start, unless the client stops at an event that it knows.
