# A repair brought back a replaced or withdrawn assumption, although the room's file was intact

**How it showed.** A server without replicas replaced an assumption, and one frame of that change in the log of `server.db` lost a sector. The server named the loss. Once that was accepted, it
answered under the old assumption, also after a restart. A withdrawal was undone in the same way.

**Found by.** Somebody who made or tested the fixes after `9ed6d44`. Who it was is not recorded.

**Cause.** [The repair](a-repair-brought-back-a-withdrawn-assumption.md) reads the earlier version of the damaged page. An assumption is in both files, and `Kept::read` always preferred `server.db`. The room's file kept nothing of a withdrawal.

**Fix.** The later of the two rows counts, and the room's file keeps the time of a withdrawal. Each change is dated after the one before it, even if the clock has gone back.
A withdrawal in `server.db` has no time, so it always counts: if that file loses an assumption that was made again after one, the server names the loss and is without the assumption until it is made once more.

**Test.** `refilling::an_assumption_stays_replaced_or_withdrawn_although_the_server_s_file_has_it_again`.

**Cost.** A small row in the room's file for each withdrawn assumption.
