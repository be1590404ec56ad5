# A Synapse without the module's folder took a false state silently

**How it showed.** Synapse restarted without that folder while it fetched the members. The contact left a ban out, and the room became whole.

**Found by.** A model that tested the Synapse module.

**Cause.** A join without a saved proof was taken for one that needed none.

**Fix.** The witnesses are asked again, and `unverifiable` decides if they cannot vouch.

**Test.** The scenario `lost-proof-lets-no-false-state-in`.

**Cost.** By default a room that is partial stays so while the witnesses are down, even if they do not hold it.
