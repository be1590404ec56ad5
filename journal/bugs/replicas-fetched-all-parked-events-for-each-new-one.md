# Replicas fetched all parked events for each new one

**How it showed.** With 3.4 MB parked and one small push a second, each of three replicas used 2.3 to 3.1 s of processor time in 30 s, against 0.3 s before.

**Found by.** A model that tested the fixes to parking.

**Cause.** A newly parked event changes the version of the list of rooms, and the only question that a replica could ask was for all parked events.

**Fix.** A page names the server's run and how many events it has parked in it. The next request asks for those since then. After either server's start, or a loss, all are fetched.

**Test.** `a_parked_event_is_handed_back_whoever_else_delivers_it_before_or_after`.

**Cost.** An optional field and two optional parameters between replicas.
