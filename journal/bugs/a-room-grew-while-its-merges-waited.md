# One member could leave minutes of work waiting, with merges of history that had yet to come

**How it showed.** In a room of a few events a member had 512 merges acknowledged, each of 20 joins that the server did not have yet. A minute after those 100,000 joins had come, 434 merges were still waiting.

**Found by.** Somebody who made or tested the fixes after `9ed6d44`. Who it was is not recorded.

**Cause.** A merge that could not be measured counted as the whole room, as that was when the merge arrived. But an unknown parent can stand on any amount of history.

**Fix.** Such a merge counts as at least half of an address's limit, in a room of any size. Further ones wait without an acknowledgement, and are measured when their parents have come.

**Test.** `exhausting::merges_of_unknown_parents_count_as_large_however_small_the_room_is_so_far`.

**Cost.** Small rooms now behave as the largest did. A server that pushes behind a gap has two merges acknowledged at a time, and gets 429 for the rest or is asked for them later, although they wait here and
resolve with the gap. Two such merges are parked for want of a key, or eight if we have fetched them.
