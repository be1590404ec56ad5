# A resident that was removed behind a gap went on while it heard another

**How it showed.** Synapse kicked A's only user, and purged that. Another resident was behind the same gap. A acknowledged messages that no user of Synapse's saw.

**Found by.** A model that held the documented limits against the promises.

**Cause.** A refusal stopped sends only while nobody else was heard, since a server also refuses if it lacks our join or is still joining.

**Fix.** After a refusal we ask that server for our newest join. Synapse says 404 if it lacks that, has another code while it is joining, and says `M_FORBIDDEN` only if it has the join and takes us to be out.
That answer counts whoever else is heard. The server must still be chosen, or have the power to shut us out.

A refusal also had no end if its server had left behind the gap. A user whose own leave waits here now lends it no power.

**Test.** The scenario `resident-that-is-removed-behind-a-gap-acknowledges-nothing-although-it-hears-another`, and `matrix_servers::a_moderator_s_refusal_of_a_gap_ends_when_its_own_leave_comes`.

**Cost.** One more request for each refusal. A server with that power can stop our sends without using it openly, until the operator runs `accept-loss`.
