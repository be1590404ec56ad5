# A membership with `via` got round the policy server

**How it showed.** A display name that the policy server had refused got 200 with `via`, and was in the state.

**Found by.** A model that followed up the leads of earlier checks.

**Cause.** Such an event was treated like that of a server outside the room.

**Fix.** A server that is in the room needs the signature first.

**Test.** The scenario `via-does-not-get-round-the-policy-server`.

**Cost.** None known.
