# On a replica, an invited user was told that it had no invite

**How it showed.** The server held the room only because its replica's user was in it. The invite's event had yet to come by way of that replica, and the join got 403.

**Found by.** The promise check's layout `mixed`, seed 77413, and a model that tested the core.

**Cause.** The join was made in our copy because replicas count as being in the room. The way round an invite that is ahead of its event asked whether this very server is.

**Fix.** Both ask `remaining_without_us`.

**Test.** `replica-s-user-accepts-an-invite-that-is-ahead-of-its-event` in `tools/known-issues`.

**Cost.** None.
