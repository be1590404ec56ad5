# At a stop, a join got 200 with a stage before the one that it had asked for

**How it showed.** `POST …/join?stream=false` for the stage `resident` got 200 with `whole_state` and no `error`, when the server got SIGTERM meanwhile.

**Found by.** Somebody who made or tested the fixes after `9ed6d44`. Who it was is not recorded.

**Cause.** The stop ended the list of statuses, and the last one so far was taken for the answer.

**Fix.** That request gets 503. The join goes on after the restart, as before.

**Test.** `rejoining::a_join_that_a_stop_cuts_short_is_not_answered_with_an_earlier_stage`.

**Cost.** None.
