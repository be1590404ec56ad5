# A server that was over its budget was told that an event did not exist

**How it showed.** `GET /event` gave 404, and five seconds later 200.

**Found by.** A model that tested overload and guards.

**Cause.** A room that could not be searched counted as one that the asker may not read.

**Fix.** Such a search ends in 429. So does a summary, if a space that would allow it could not be read.

**Test.** The scenario `server-over-its-budget-is-denied-no-event` in `tools/known-issues`.

**Cost.** While one room is overloaded, a question for an unknown event can get 429.
