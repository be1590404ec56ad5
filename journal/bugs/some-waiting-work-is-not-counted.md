# One member could leave minutes of work waiting, with merges of old states that are as large as the present one

**How it showed.** In a room in which 40,000 users had each joined four times, a member sent merges of 19 old states until it was refused. A minute later 25 were still waiting.

**Found by.** Somebody who made or tested the fixes after `9ed6d44`. Who it was is not recorded.

**Cause.** A merge's work was estimated from the sizes of its parents' states, so states of one size counted as the least. One that lacked an ancestor counted as the largest state,
although a state of five entries can have any number of events in its auth chain.

**Fix.** A large merge counts as the events in which its parents' states and auth chains differ. If those states are not at hand, or it lacks an auth event, it counts as all the room's state events.
Charging the time that it has taken would be too late, since all the others are acknowledged by then. An honest heal's two sides are at hand, so its merges count as what they are.

**Test.** `exhausting::merges_of_states_of_one_size_count_as_what_they_put_in_conflict` and `merges_that_lack_an_auth_event_count_as_all_state_events_however_small_the_state`.

**Cost.** Measuring a large merge compares up to 524,288 numbers on the room's thread. In the largest rooms a deliverer has one merge of old states waiting at a time, and its pull pauses for each.
