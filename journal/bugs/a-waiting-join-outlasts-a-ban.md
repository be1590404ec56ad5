# A join that was acknowledged before a ban resolves after it, and lets the banned server read

**How it showed.** A member of a closed room delivered an invite and a join of a second user, under a key that it had not published. After its ban it published
the key, the join resolved, and it read new messages. It works as well with a missing parent that is a knock, which a stranger may deliver.

**Cause.** An acknowledged event is kept, and Matrix's resolution upholds that join. The moderator could not see it when banning.

**Fix.** None. Take an honest server whose key could not be fetched for a while, and a hostile one that withheld it. We are sent the same bytes at the same
times. Dropping the events at the ban loses what was acknowledged. Never acknowledging them leaves the honest server
[with another state for good](a-removal-that-own-events-undid-stayed.md). The second user shows in the state and can be banned, and an ACL keeps the server out whatever resolves.

**Test.** `join-that-waited-for-its-key-opens-nothing-after-a-ban`, in `tools/known-issues`, is expected to fail.

**Cost.** None.
