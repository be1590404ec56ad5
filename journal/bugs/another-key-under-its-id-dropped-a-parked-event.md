# Another key under its ID dropped a parked event

**How it showed.** A join was acknowledged while its server was down. That came back with a new key under the old ID, and the join was gone, also after its true key was approved.

**Found by.** A model that tested the operator's tools.

**Cause.** Only a fetched event went on to wait for a further key under one ID.

**Fix.** So does every acknowledged one.

**Test.** The scenario `other-key-under-its-id-drops-no-parked-event` in `tools/known-issues`. `parking::every_order_gives_the_same_answers_in_each_version_and_across_refills` shuffles events, keys, restarts and refills.

**Cost.** A forgery that was acknowledged for want of its key now stays parked and counts as waiting, as one under an invented key ID always has.
