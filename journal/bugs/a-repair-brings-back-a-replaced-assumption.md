# A repair brings back a replaced assumption, although the room's file has the new one

**How it showed.** A server without replicas replaced an assumption, and one frame of that change in the log of `server.db` lost a sector. The server named the loss. Once that was accepted, it
answered under the old assumption, also after a restart.

**Cause.** [The repair](a-repair-brought-back-a-withdrawn-assumption.md) reads the earlier version of the damaged page. An assumption is in both files, and `Kept::read` always prefers `server.db`.

**Fix.** None has been tried yet. Both rows say when they were made, so the later one could win. A clock that has gone back must not let an old row of the room's file win.

**Test.** `replaced-assumption-outlasts-a-repair`, in `tools/known-issues`, is expected to fail.

**Cost.** None.
