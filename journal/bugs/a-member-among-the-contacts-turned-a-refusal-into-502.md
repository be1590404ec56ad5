# A banned user's join got 502 if a contact was only a member

**How it showed.** One contact refused the user, one had left the room, and one was a member that named only those two. The answer was 502, so a client tried again for ever.

**Found by.** A model that tested the connectors, four times in random runs.

**Cause.** A refusal is passed on if most named contacts give it. A resident stood for a member only if that member had been the first to name it, so this member counted against the refusal.

**Fix.** A member also counts as refusing if all that it names refuse or have left. If they have all left, it has no say.

**Test.** `join::tests::a_member_takes_the_side_of_the_contacts_that_it_names` in `protocol`.

**Cost.** None. A member that also names a silent resident still counts against the refusal.
