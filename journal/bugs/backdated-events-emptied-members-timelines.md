# Any user could make members drop their timelines

**How it showed.** 2,500 backdated messages cited 47,500 events from before a member's join.

**Found by.** The documents listed it, from reading the code.

**Cause.** A gap's links counted against its limit of 40,000 events, although the member lacked none of them. And they were settled at 1,024 in 15 seconds.

**Fix.** Only fetched events count. A gap with more links than fit in one question goes on without its pauses.

**Test.** The scenario `backdated-events-do-not-empty-a-member-s-timeline` in `tools/known-issues`.

**Cost.** Only the size of the room bounds a gap's links.
