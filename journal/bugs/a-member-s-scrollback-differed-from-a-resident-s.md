# A member's scrollback showed a banned user's state event, repeated events, and left out old redacted messages

**How it showed.** It showed a display name that evaded a ban. In a fork of 2,500 branches it gave about 4,100 items for 2,893 events. A message that was redacted before
the join was in no client's page.

**Found by.** Models that tested members and clients.

**Cause.** A page proves nothing about the senders of state events. A page begins at 1,024 links at most, and passed ancestors of the others. And a member knew only the
redactions in its timeline.

**Fix.** The member has those senders' memberships proven, or with over 64 senders those whom a resident calls banned. A place in a wide fork remembers what has been
given. Redactions from before the join are noted when a page brings them.

**Test.** The scenarios `scrollback-hides-a-new-name-that-evades-a-ban`, `scrollback-gives-each-event-of-a-wide-fork-once` and
`member-gives-a-message-that-was-redacted-before-its-join`.

**Cost.** Up to four more requests for a page with state events, also in a gap.

**What remains.** Such an old message still gets 404 by its ID, until somebody has scrolled back to its redaction.
