# Just after a start, a returning user's join was judged by the copy from before its leave

**How it showed.** The user had been invited again, and got 403 "the sender has none".

**Found by.** The promise check's layout `mixed`, seed 642. The cause was read from that record and the code.

**Cause.** A room that is catching up does not say that this server has left it. The join so took the way of a server in the room, waited there until the room served, and was then judged.

**Fix.** The way is chosen only once the room serves.

**Test.** None but that check. The request has to come within a moment before the room serves.

**Cost.** None.
