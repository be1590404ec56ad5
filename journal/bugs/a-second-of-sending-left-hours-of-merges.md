# One member's second of sending left residents many minutes of merges to work out

**How it showed.** A member sent 1,000 merges with ancient parents, each with a plain child, in 0.9 s. Two minutes later 1,734 of those
events were still waiting, and the residents' current states differed.

**Found by.** The outside checks of `9ed6d44`.

**Cause.** Waiting events were limited in bytes and not in work.

**Fix.** A waiting merge counts as many entries as its farthest parent is from the present. An address may leave 524,288 of those in a room,
a server that we fetch from four times as many, and all together eight times as many. Past that the merge and the events behind it get 429.
A deliverer that has nothing waiting may always add one, so every merge gets in at some time. Pushed merges count although they lack an
ancestor, so a chain cannot hide behind one.

**Test.** `exhausting::only_a_few_seconds_of_merges_can_be_left_waiting_and_the_others_get_in_later`.

**Cost.** An honest server with several such merges in a row has to send the later ones again, and a pull pauses at them. A waiting event's
row in the room's file has a new field, which older versions pass over.

A member could still get around the limit [by sending the far parent last](merges-before-their-far-parent-escaped-the-limit.md).
