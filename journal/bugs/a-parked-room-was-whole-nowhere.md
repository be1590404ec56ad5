# A parked room was whole nowhere

**How it showed.** A room was posted without its key, and a disk was replaced. Once the key had come, both replicas answered 503 for its present for good.

**Found by.** A model that tested the replicas.

**Cause.** Only the first server knew that the operator had posted the create event.

**Fix.** Copies and the hand-back carry each event's `provenance`. A replica that starts a room from the operator's create event notes it as posted.

**Test.** The scenario `posted-room-outlasts-a-disk-while-its-key-is-missing` in `tools/known-issues`. `parking::every_order_gives_the_same_answers_in_each_version_and_across_refills` shuffles events, keys, restarts and refills.

**Cost.** An optional field between replicas. A batch with both parked and other events takes two requests for its copies.
