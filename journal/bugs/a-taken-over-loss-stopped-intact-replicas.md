# A loss that was taken over spread to intact replicas, and all stopped serving

**How it showed.** One disk of a pair was replaced, and a third replica was added on that occasion. A room without another resident then got 503 at all three, until `accept-loss`.
So did the rooms of an intact server whose new replica had once been tried out and emptied.

**Found by.** A tester of [the fix that has a new replica take over a loss](a-later-replica-passes-an-old-export.md), which caused it.

**Cause.** The loss was recorded as an outstanding one of the taker's own disk. So all its rooms fell behind and vouched for nobody, and it handed the loss on to each replica that had not met it.

**Fix.** It is recorded as one that has ended without a replica, which holds up no room that was there. It is marked as taken over, and is not handed on.

**Test.** In `cli/tests/serve/vouching.rs`: `a_loss_that_a_third_replica_has_taken_over_does_not_reach_the_intact_one` and `an_intact_server_goes_on_serving_beside_a_new_replica_that_was_once_emptied`.

**Cost.** None beyond that of the first fix.
