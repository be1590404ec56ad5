# A member that does not answer holds up an honest Matrix server's gap

**How it showed.** A member left a message waiting, gave its parent as a redacted invite, and never answered the request for the state. An honest Matrix server's gap of one event was still open after 100 seconds.
A slow `backfill` and ten unanswered requests for single events did the same. That breaks [promise 1](../../SECURITY.md#what-one-hostile-server-cannot-do). Nothing is lost and no answer is wrong.

**Found by.** A tester of the fix for servers that have left a room.

**Cause.** `keep_asking` waits for the first turn of each server that it chooses. By the timers that can take 300 seconds for a state, and 220 for pages.

**Fix.** None. **No fix has been tried.** [Later turns](an-endless-line-hid-real-ancestors.md) already run in a task of their own, and the first could too.

**Test.** The two scenarios in `tools/known-issues/ancestors.py`, which are expected to fail.
