# A replica brought in an event under a retired key

**How it showed.** An event was pushed under a retired key that had yet to be fetched, and was parked. A replica took it into the room, even after the first server had refused it.

**Found by.** A model that tested the fixes to parking.

**Cause.** The rule asked who had delivered the event last, and that was a replica. It also knew only of the retirements in the server's own keyring.

**Fix.** It asks who delivered the event first, and also reads the room's key documents. A replica keeps such a copy with its verdict, so that the transaction does not fail. What the first server's room has admitted is copied on that server's word.

**What failed.** Reading only the documents that the room keeps for good. The first server then took the event itself, with a document from its replica that no stored event needed yet.

**Test.** The scenarios `replica-brings-in-no-event-under-a-retired-key`, `new-replica-brings-in-no-refused-event` and `new-replica-learns-of-a-retirement-from-the-room`.

**Cost.** A transaction with both admitted and parked events takes two requests for its copies. At a replica, only the first server's allowances bound the parked ones.
