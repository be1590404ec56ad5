# After a move as events, a stranger registered a name that had stayed behind

**How it showed.** It joined that user's closed room, of which the server had been a member, and read it.

**Found by.** A model that tested the operator's tools.

**Cause.** New accounts were [searched for in their rooms](a-new-account-inherited-a-lost-one-s-rooms.md) only after an accepted loss. A move leaves the accounts behind too, and is no loss.

**Fix.** A folder that rooms have moved to, under a key that has been used, notes that in the same copied table.

**Test.** `move-gives-no-stranger-a-name` in `tools/known-issues`.

**Cost.** After a move, users get their names back through `client.returned_names`. A folder that an earlier version has moved has no such note.

## A key that another tool has made

The same model found that a move to a new machine started no probation if the key's file showed no earlier run, as one in Synapse's format does not. Now every new folder with imported rooms starts one.
The scenario is `move-under-a-key-of-another-tool-gives-no-stranger-a-name`. So the accounts of a server that has only imported rooms are on probation too.
