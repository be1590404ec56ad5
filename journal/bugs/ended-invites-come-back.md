# Ended invites are listed again, and a member's retried leave declines a later invite

**How it showed.** An invite that a kick had ended was listed again once another server invited that user. So was a banned user's, once the member left the room. And a member's last user left under a `txn_id`,
and was invited again: the retry made a second event, which declined that invite.

**Found by.** A tester of the fixes for the list of invites.

**Cause.** By reading, an ended invite keeps its record, and is hidden only while the room shows that it has ended. A retry of a leave is looked up only in rooms that the server holds.

**Fix.** None has been tried.

**Test.** The scenarios of `tools/known-issues/invites.py`, which are expected to fail.

**Cost.** None.
