# Synapse's "too many requests" reached the client as 502

**How it showed.** The sixth invite of one user got 502 without a time to wait, so no client tried again.

**Found by.** A model that tried other projects' bug reports and real clients.

**Cause.** Only 400, 403 and 404 were passed on.

**Fix.** 429 is too, with its delay, for invites, joins, knocks and leaves.

**Test.** The scenario `synapse-s-rate-limit-is-a-wait`.

**Cost.** None known.
