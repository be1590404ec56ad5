# A member's rooms could wait for a feed for good

**How it showed.** After a join among 128 busy rooms, the next room that woke got none. Beside 16 rooms that had lost their witnesses, a healthy one never learnt of its
ban. With 19 witnesses, of which the last three were in the room, no feed came at all.

**Found by.** Models that tested joins and members.

**Cause.** A new join without a place took a waiting room's request, and freed nothing. The 16 places for unconfirmed rooms had no turns. And a feeder was named the first
16 witnesses.

**Fix.** Only the holder of a place takes a request. An unconfirmed room gives its place up after 10 seconds if all are taken. The witnesses that signed last are named
first, and the others by chance.

**Test.** Two tests in `member::resting`. The scenarios `room-gets-its-turn-among-128-busy-ones`, `quiet-room-learns-of-a-ban-beside-rooms-without-witnesses` and `member-with-many-witnesses-is-fed` in
`tools/known-issues`.

**Cost.** None.

**Later.** Reading the code showed another way to lose a request: a room on another thread could give up its place and take it back before the asking room was in line.
A waiting room now asks again every five seconds if no request is open. That race has not been seen in a run.
The scenario also fails if its five servers share one busy core, on which the feeder falls behind.
