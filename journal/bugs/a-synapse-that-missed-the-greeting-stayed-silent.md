# A Synapse that missed the one greeting stayed silent

**How it showed.** It was out of reach when both residents started. After 125 seconds its messages had not come, and both said `caught_up: true`.

**Found by.** A model that followed the leads of earlier checks.

**Cause.** The greeting that ends Synapse's back-off was sent once, whatever came of it.

**Fix.** It is repeated until it is answered, and then every 90 seconds, since a partition starts the same back-off unseen.

**Test.** The scenario `synapse-is-greeted-again` in `tools/known-issues`.

**Cost.** An empty transaction for each follower every 90 seconds, and two a second at most on average.
