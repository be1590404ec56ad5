# A saved event was named as missing

**How it showed.** Where events under known and unknown keys alternated, `missing` named a parked one, and not the gap behind it.

**Found by.** A model that tested the order of arrival.

**Cause.** The search went from the parked events to the room only once.

**Fix.** It goes back and forth until nothing new turns up. The status lists no parked event as missing either.

**Test.** The scenario `saved-event-named-as-missing` in `tools/known-issues`.

**Cost.** One job in the room for each alternation.
