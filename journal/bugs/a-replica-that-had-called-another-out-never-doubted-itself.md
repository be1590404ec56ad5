# A replica that had called another out answered from old data when it was out itself

**How it showed.** It gave the present and an export with 200, and 404 for an acknowledged ban, for as long as it was cut off.

**Found by.** A model that tested the core.

**Cause.** Only one replica is out at a time, so one that called another out took itself for in. But `accept-loss` on the other two lets that one back in without it.

**Fix.** Every server that is alone for too long may be out, and a backup or an export always takes a hand-over.

**Test.** The scenario `replica-that-had-called-another-out-catches-up-too`.

**Cost.** If one replica is out and a second goes down, the third stops answering after 30 seconds, as when both fail together.
