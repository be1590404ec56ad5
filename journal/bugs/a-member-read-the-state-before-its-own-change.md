# On a member, a client read the old state after its own acknowledged change

**How it showed.** A member had its witnesses and no feeder. Setting the topic got 200, and the next read gave the old one.

**Found by.** A model that held a record of all clients under faults against the promises.

**Cause.** The wait for the feed dropped its time-out, and unfed events were looked at only before a denial.

**Fix.** `users/src/unfed.rs`. A read waits for its user's own events, and for this server's redactions and changes of the state.
It gets 503 if one that would change its answer is still missing.

**Test.** `tools/known-issues`: `member-reads-its-own-write`.

**Cost.** A read on a member also waits for other users' changes of the state.
