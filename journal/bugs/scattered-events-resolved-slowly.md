# Waiting events that were scattered over several residents resolved at about 55 a second

**How it showed.** Clients posted one room's events to three residents during a partition. Two minutes after the heal, each had resolved a third of 21,206 acknowledged events.

**Found by.** The outside checks of `9ed6d44`.

**Cause.** A waiting event named only its first unresolved ancestor, even if that one was here and only waited. So each round trip fetched one or two events.

**Fix.** The same as for [a cited event that was dropped](a-cited-event-was-dropped.md): the room knows every absent ancestor, and asks for 128 at a time.

**Test.** `converging::every_absent_ancestor_is_missing_although_another_only_waits`.

**Cost.** None.
