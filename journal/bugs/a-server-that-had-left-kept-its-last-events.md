# A server that had left a room kept its last events to itself

**How it showed.** While B was down, C joined through A, which then lost its only disk. C's user talked and left, and C restarted. B came back, never got those events, and said that it had caught up.

**Found by.** A model that checked a record of clients' requests against the promises.

**Cause.** A server without a user tried none of the servers that the room's state names, and offered its join to nobody. B had never heard of that join, so it had no reason to ask.

**Fix.** A server does both until another has shown the event that ended its stay: its last user's leave, kick or ban. A resident's refusal names the events up to which the asker may read, and that is the evidence.
It is kept in memory, and dropped when that resident denies holding the room. So a start asks once more, and nothing new is stored.

**What else was weighed.** Trying the joined servers for good would have each former server of a large room ask thousands that refuse it. The count that a deletion makes of undelivered events takes several requests, which is too much for each round.

**Test.** The scenarios `events-of-a-…` in `tools/known-issues/lost_contacts.py`: for an invited user, for one of whom B has never heard, and for a kicked one. The same rule lists those servers for an unloaded room. That has no test, since in these scenarios the room stays loaded while B is unmet.

**Cost.** A server that has left a room in which no roomstate resident answers any more goes on trying one joined server in each round, as it did while it was in the room. A room that never had another resident is exempt.
One resident is enough, so the events can still go with that resident's disk if it loses it before it has passed them on, and after the room was unloaded here.
