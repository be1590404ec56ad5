# A far side that took over ten minutes to fetch never got back in

**How it showed.** The last server of a partition's far side had more history to bring than ten minutes of its budget. Each attempt ended at that deadline, and the next began from nothing.

**Found by.** The outside checks of `9ed6d44`.

**Cause.** An attempt had a deadline, and its scratch file went with it. The trial's 30 seconds were as final.

**Fix.** An attempt goes on for as long as new ancestors come. `limits.stranger_history_mib` bounds all scratch files together. A trial that runs out of time gets twice as long the next time.

**Test.** `converging::only_a_limit_that_the_operator_can_raise_ends_the_fetching_of_a_far_side` shows the new bound. No test of ours waits for the ten minutes.

**Cost.** A new setting. Strangers can fill up to 2 GiB of scratch files.
