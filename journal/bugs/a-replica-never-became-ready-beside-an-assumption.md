# After an assumption by hand on one replica, the others never became ready after a restart

**How it showed.** One of three replicas assumed a state. Another was stopped and started, and waited for the first until `accept-loss`.

**Found by.** A model that tested the replicas.

**Cause.** The first listed its assumed events in its log. The other could not insert them, so every pull failed.

**Fix.** A replica has handed over once [all that it stores is stored here](a-refill-lost-the-events-between-two-gaps.md). That is no evidence for `caught_up`. After a loss, a server that would follow across that gap still has to cross it first, and one applies its own assumptions before it serves.

**Test.** The scenario `replica-restarts-beside-an-assumption`.

**Cost.** None.
