# A decline reached nobody, and new invites then reached nobody either

**How it showed.** Once the inviter had left, a decline failed although the room's owner was up. After one had failed in a partition, each new invite got 200, and its user was shown none.

**Found by.** A model that followed up the leads of earlier checks, and a model that checked a record of all clients against the promises.

**Cause.** A decline went only to the inviter, unless our old copy had the invite. And an invite that was in force was not delivered again.

**Fix.** A decline also tries the servers that have stayed, and the room's creator as the invite names it. So does a client's join. A repeated invite is delivered again.

**Test.** The scenarios `decline-reaches-a-server-that-has-stayed`, `client-s-declined-invite-stays-declined` and `second-invite-reaches-its-user`.

**Cost.** A repeated invite gets 502 while the invited server is down.

**What failed.** Keeping failed declines for later was at first not built, since junk inviters could fill that queue. It [now has a bound](a-confirmed-decline-was-never-made.md).
