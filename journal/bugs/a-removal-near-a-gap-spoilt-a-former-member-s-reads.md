# A user who was removed in or after a member's gap read nothing, or too much

**How it showed.** A user whose ban came in a gap got empty pages, and the reasons of later redactions. One who was kicked after a
gap got 8 of 15 messages, without `limited`.

**Found by.** A model that tested the client API.

**Cause.** The user's extent ended at a position, and a gap's events have later positions than those that follow them.

**Fix.** Such pages begin at the removal. A redaction keeps its reason only if it is an ancestor of that. The last span says
`limited` if it cites an event that came later.

**Test.** `tools/known-issues`: `former-user-of-a-member-reads-up-to-a-ban-in-a-gap`,
`former-user-of-a-member-reads-no-later-reason`, `leave-on-a-member-says-limited-for-a-gap-before-it`.

**Cost.** One more question to the witnesses for each such redaction.
