# A Matrix server gets no events while the one resident that knows of it is down

**How it showed.** A Matrix server joined through A. Its join reached B, but A's list of followers did not, and A went down. B sent it nothing. That lasts until A is back, or the server sends an event.

**Cause.** Nothing in a join says what its server runs, so that travels apart from the join. A tells up to three residents before it answers, and answers even if none has heard.

**Fix.** None yet. If every resident greeted every server that joins, a room of 4,000 would cost 16 million transactions. If A refused the join until a resident has heard, a vanished resident would stop all joins. The cure is for the fact to travel with the join, in gossip and in pulls.

**Test.** `follower-outlives-the-resident-that-it-joined-through` in `tools/known-issues`, which is expected to fail.

**Cost.** None.
