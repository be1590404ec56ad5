# One transaction that a proxy refused as too large stopped a follower's room for good

**How it showed.** The same 1.2 MB were sent again and again to a proxy with nginx's default limit, and nothing later.

**Found by.** A model that followed the leads of earlier checks.

**Cause.** Every failure led to the same batch.

**Fix.** Each failure halves the batch, and each success enlarges it. That is not tied to 413, since a proxy may just close the connection. The status names the followers that are owed events.

**Test.** The scenario `refused-transaction-is-made-smaller` in `tools/known-issues`.

**Cost.** After an outage the first transactions are small.
