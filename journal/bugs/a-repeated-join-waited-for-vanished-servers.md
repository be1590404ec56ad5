# A joined user's join got 503 for good once the other servers had vanished

**How it showed.** A stranger joined a room and vanished. From then on even the creator's `/join` got 503, while sends got 200.

**Found by.** A model that tested the fixes to writes.

**Cause.** An old join answered such a request only on another server's word.

**Fix.** If nobody can tell, the join that was asked for is made anew, with the old one's content.

**Test.** The scenario `vanished-server-stops-no-repeated-join`.

**Cost.** One event for each such request. A server that falsely says that the user is out still causes 503.
