# `audit` takes a joined room that has lost its rows in two tables for one that was left

**How it showed.** A joined room's rows were deleted from `current_state_events` and from `local_current_membership`. `audit` and `diff` exited with 0.

**Cause.** Synapse itself empties the current state of a room that it has left, and only the second table [tells the two
apart](an-audit-passed-a-database-that-lacked-rows.md).

**Fix.** None yet, and none has been tried. The absence of all rows in the second table would be no proof, since a state reset can remove a room's last local
membership. What is left to try is to learn the server's name from `users`, and to look for a joined user of it in the state at the stored forward extremities.

**Test.** `tools/known-issues/databases.py`: `audit-misses-no-lost-current-state`, which is expected to fail.

**Cost.** None.
