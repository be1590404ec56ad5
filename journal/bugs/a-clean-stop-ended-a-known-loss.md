# A clean stop could end a known loss, and the server then denied its own ban

**How it showed.** A restored server waited for the one resident that had a lost ban, and got SIGTERM. After 7 of 53 such stops the loss was recorded as recovered, and the banned user was joined.

**Found by.** A model that tested the replicas.

**Cause.** A closed room counted as recovered, since a deleted or unreadable room cannot catch up. But a stop closes every room.

**Fix.** Only a removed room counts. The gate, `accept-loss` and the taking over of a loss made the same mistake.

**What else was weighed.** Never polling a task after the stop would only narrow the race, since another thread may be in the middle of one.

**Test.** `replicas::inventory::tests::a_stop_makes_no_loss_good`, which needs no race.

**Cost.** None.
