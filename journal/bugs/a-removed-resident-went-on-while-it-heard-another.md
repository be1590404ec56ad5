# A resident that was removed behind a gap went on while it heard another

**How it showed.** Synapse kicked A's only user, and purged that. Another resident was behind the same gap. A acknowledged messages that no user of Synapse's saw.

**Found by.** A model that held the documented limits against the promises.

**Cause.** A refusal stopped sends only while nobody else was heard, since a server also refuses if it lacks our join or is still joining.

**Fix.** After a refusal we ask that server for our newest join. Synapse says 404 if it lacks that, has another code while it is joining, and says `M_FORBIDDEN` only if it has the join and takes us to be out.
That answer counts whoever else is heard. The server must still be chosen, or have the power to shut us out.

A refusal also had no end if its server had left behind the gap. A user whose own leave waits here now lends it no power.

**Test.** The scenario `resident-that-is-removed-behind-a-gap-acknowledges-nothing-although-it-hears-another`, and `matrix_servers::a_moderator_s_refusal_of_a_gap_ends_when_its_own_leave_comes`.

**Cost.** One more request for each refusal. A server with that power can stop our sends without using it openly, until the operator runs `accept-loss`.

## What remains

A user who is promoted behind the gap can kick ours while the promoter's server is down. Only a server without power then refuses us, and sends go on. The server says `caught_up: false`, and names that Synapse in `refused_by`.
`resident-that-a-new-moderator-has-removed-behind-a-gap-acknowledges-nothing` is a stated limit.
A stock Synapse 1.167.1 that was kicked during an outage does the same: its user's message gets 200, and nobody sees it.

Synapse gives a removed server no event, so the promotion cannot be fetched. Any member can answer 403, and send a kick that cites power levels which it never hands over. That is all that the honest server shows.
Stopping for it would let any stranger in the room silence our users while a moderator's server is down, which `matrix_servers::a_refusal_of_a_gap_stops_nothing_whether_its_server_has_power_or_is_joining_or_gone` forbids.
Naming that Synapse as a contact, or in `assume.from`, makes its word count.
