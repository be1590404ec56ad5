# A kick on a far branch that the resolution undoes keeps a server out while the room is quiet

**How it showed.** A user was kicked on the small side of a partition, and changed its name later on the side with over 1,024 events. After the heal all showed it as joined, but its server was refused, and said `caught_up: false` 125 seconds later. In some runs a new join got 503 or 403. Any message cured it.

**Found by.** A tester of the core, under random load.

**Cause.** By reading, an unmerged kick is replayed after the chosen parents' state, while the resolution puts it before the later join. Without a member's feed, no server of a small room sends an event only to merge.

**Fix.** None has been tried. Residents could merge an overdue branch that has a restriction, as they do for a feed. Then every resident would send dummy events in rooms where none does now.

**Test.** The scenario of `tools/known-issues/quiet_heals.py`, which is expected to fail.

**Cost.** None.
