# Scrolling back skipped messages, or got 400, once a member had become a resident

**How it showed.** Three messages of a fork were in neither the sync nor the pages before it. A `prev_batch` that was 1,500 events
old got 400.

**Found by.** A model that tested the client API.

**Cause.** The token was a position in the member's timeline. The log has another order, and only the last 1,024 events could be
placed in it.

**Fix.** A token also names the event after its place. In a log with another order, pages begin at the end and skip what the token
has passed: the handed-over events if those are known, or else that event's descendants. The same serves a log that was refilled.

**Test.** `tools/known-issues`: `scrolling-back-after-the-step-to-resident-skips-nothing`,
`token-for-scrolling-back-outlasts-the-step-to-resident`.

**Cost.** Tokens are 44 bytes longer. Across such a change, an event of another branch may come twice.
