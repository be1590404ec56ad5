# Forgetting a join was confirmed without a copy

**How it showed.** It got 200 while the only replica was down. After a refill the join was back.

**Found by.** A model that tested the replicas.

**Cause.** That route did not wait for the replicas.

**Fix.** It does, also before the 404 of a retry.

**Test.** The scenario `forgotten-join-stays-forgotten`.

**Cost.** It gets 429 while too few replicas answer.
