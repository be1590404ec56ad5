# Other servers' retry hints were dropped

**How it showed.** Synapse's rate limit on aliases reached the client as 502. A join whose only contact said 503 got 502 without a hint.

**Found by.** A model that tested the clients and connectors.

**Cause.** Only refusals were passed on.

**Fix.** Look-ups of aliases and profiles pass on 429 and 503. The 502 of a join, a knock, a leave or an invite has the soonest hint of the servers that were asked, of at most a minute.

**Test.** The scenarios `synapse-s-rate-limit-on-aliases-is-a-wait` and `join-through-a-busy-contact-has-a-retry-hint`.

**Cost.** A client can tell a busy server from a silent one.

**What failed.** The first fix for a verified join also gave a hint for a contact that never answers, which `no_referral_stands_in_for_a_contact_that_has_never_answered` forbids. Now only a contact that has answered counts.
