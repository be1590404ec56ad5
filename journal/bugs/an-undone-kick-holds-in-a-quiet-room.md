# A kick on a far branch that the resolution undoes keeps a server out while the room is quiet

**How it showed.** A user was kicked on the small side of a partition, and changed its name later on the side with over 1,024 events. After the heal all showed it as joined, but its server was refused, and said `caught_up: false` 125 seconds later. In some runs a new join got 503 or 403. Any message cured it.

**Found by.** A tester of the core, under random load.

**Cause.** By reading, an unmerged kick is replayed after the chosen parents' state, while the resolution puts it before the later join. Without a member's feed, no server of a small room sends an event only to merge.

**Fix.** The resolution of all forward extremities overrules the replay in both directions. A restriction is dropped if that state keeps the chosen parents' entry under its key.
It is not enough that the restriction is no entry of that state: a kick that the user's own leave has replaced must still hold. Having residents merge such a branch was not built, since it needs a user who may send.

**Test.** `unmerged::a_kick_on_a_far_branch_that_the_resolution_undoes_shuts_nobody_out`, and the scenario of `tools/known-issues/quiet_heals.py`.

**Cost.** While a restriction is unmerged, resolving all extremities takes up to a tenth of the room's time. Amid a backlog the replay alone decides.
