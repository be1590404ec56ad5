# A refill dropped a parked event of an older room

**How it showed.** An event of version 10 with `origin` was acknowledged without its key. After both replicas had been refilled in turn, it was gone.

**Found by.** A model that tested the replicas.

**Cause.** Parked events came back before the rooms did. Without its room the event had no certain ID, and its refusal passed for final.

**Fix.** The records come first, then the rooms, then the parked events, and last a page that shows the replica's run. Only a deleted room excuses dropping what is handed back.

**Test.** The scenario `refill-keeps-a-parked-event-of-version-10` in `tools/known-issues`. `parking::every_order_gives_the_same_answers_in_each_version_and_across_refills` shuffles events, keys, restarts and refills.

**Cost.** One more request to each replica at a start.
