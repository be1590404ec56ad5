# After `forget-join`, the retry of an undelivered send got 503 for good

**How it showed.** A send got 503 in a partition. The operator forgot the join and joined again, and each retry got "too few of this server's witnesses have signed that".

**Found by.** A model that tested joins and members.

**Cause.** Forgetting erased the outbox and kept the transaction's row. A new join had other code for the same job, which noted a refusal.

**Fix.** All endings go through `Members::end`, which notes a refusal for each event that it drops.

**Test.** The scenario `retry-after-a-forgotten-join-is-answered` in `tools/known-issues`.

**Cost.** None.
