# An event that was overtaken twice went out without the policy server's signature

**How it showed.** The power levels changed twice while the policy server signed a message. It got 200, and had no such signature.

**Found by.** A model that followed up the leads of earlier checks.

**Cause.** After two signings any event was admitted without one, so that a busy room could hold up no ban.

**Fix.** Only a restriction still is. Any other event of a user gets 503, on residents and members.

**Test.** The scenario `overtaken-event-is-not-sent-unsigned`.

**Cost.** A further 503. A ban that is overtaken twice still goes unsigned, or its target could put it off for ever by changing its name.
