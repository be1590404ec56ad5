# After a crash during a join, the user's leave got 200 and the user stayed

**How it showed.** The contact had saved the join, and the server took the leave for a retry of an earlier one.

**Found by.** A model that tested the core.

**Cause.** Only a new join read the table of signed joins.

**Fix.** The leave of a user with such a join goes through the residents of the earlier one. It gets 503 if none is known or in reach.

**Test.** The scenario `leave-after-an-interrupted-join-is-made-or-refused` in `tools/known-issues`.

**Cost.** None.
