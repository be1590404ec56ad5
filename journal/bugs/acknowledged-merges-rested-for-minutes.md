# The few merges that may wait kept the state changing for minutes, and other merges could keep a ban waiting

**How it showed.** After an attack within the limit on waiting work, a resident worked out one merge every seven seconds, and was not done 70 seconds later.
While three members sent ancient merges, a ban that a Matrix server had pushed on an ancient parent was not obeyed for 50 seconds.

**Found by.** Somebody who made or tested the fixes after `9ed6d44`. Who it was is not recorded.

**Cause.** A waiting merge that its own origin had delivered, and that nothing cited, rested 39 times as long as the last had taken. Any attacker could avoid
that rest with a child. Those merges still renewed the rest of all origins, and went first, so the last event of an honest Matrix server had no turn while they
kept coming.

**Fix.** No event that waits in the room rests any more. Its deliverer's budget and the limit on waiting work bound it. Only requests rest, and only after other
requests.

**Test.** `exhausting::merges_that_nothing_cites_are_worked_out_without_a_rest_once_they_are_acknowledged`, and
`merges_that_take_no_rest_make_no_other_origin_rest` in `crates/protocol/src/merges.rs`.

**Cost.** An attacker no longer needs a child for each merge to use its whole budget.
