# A replica that had deleted a room vouched for a restored server's old copy of it

**How it showed.** The restored server was ready at once, showed a banned user as joined, and denied the ban. A known resident had it, and was down.

**Found by.** A model that tested the replicas.

**Cause.** A replica that does not hold a room has handed over, and residents were heard only if some replica had a loss.

**Fix.** An old copy that is whole at no replica hears its known residents, if it has any.

**Test.** The table in `readiness::tests`, and the scenario `replica-that-deleted-a-room-does-not-vouch-for-it`.

**Cost.** Such a room waits for a resident that is down, or for `accept-loss`.
