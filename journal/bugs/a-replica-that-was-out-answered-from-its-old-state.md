# A replica that was out answered from its old state before it had caught up

**How it showed.** After a pause or a cut of 40 seconds it was ready, had a banned user as joined, denied the ban and a new room, and gave redacted words.

**Found by.** A model that followed up the leads of other testers.

**Cause.** Only a start or a loss closed the gate.

**Fix.** A server that no replica has answered for `limits.replica_silence_ms` closes the gate. That is a look at the clock, so it holds for the first request after a pause. It opens once so many others have handed over that one of them has each acknowledged event.

**What else was weighed.** Catching up as after a start would wait for both others, and so stop all writes while one of them is down.

**Test.** The scenario `replica-that-was-out-catches-up-before-it-answers`.

**Cost.** If two of three replicas fail together, the third stops answering after 30 seconds, until one that has heard both its replicas is back, or `accept-loss` gives them up. Within those 30 seconds it may still give an old answer.
