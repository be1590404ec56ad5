# A banned server ended a restored server's wait, if the honest residents were silent for 10 seconds

**How it showed.** A server without replicas or witnesses was restored from a backup that lacked a ban, while the only other resident was paused. The banned server said that there was nothing new. After 10 seconds the room served, and showed it new messages.

**Found by.** Somebody who made or tested the fixes after `9ed6d44`. Who it was is not recorded.

**Cause.** The restored folder cannot tell this from a room in which that server is honest and the silent one has vanished. [No rule about whom to wait for can](../catching-up.md#after-a-known-loss), so it needs something that has outlasted the loss.

**Fix.** A server without replicas notes each room's last 16 removals of servers, with up to 32 servers that remained, before it acknowledges them. The note lies beside the note of the folder's age, or else beside the room's file. After a loss, a room that lacks a noted removal waits until that comes back. If all the remaining servers have answered without it, one of them as a whole resident, it is gone, and the wait ends. The removed server has no say, and nobody can prolong a wait unless a moderator's removal is missing.

**Test.** `catching_up::a_banned_server_cannot_end_the_wait_for_its_own_ban` and `a_ban_that_no_remaining_server_has_is_given_up_without_the_operator`.

**Cost.** A new small file, and two more syncs for each commit that removes a server or sets an ACL. If such an event is lost everywhere and a remaining server has vanished, the room waits for `roomstate accept-loss`. A backup that is restored without the notes, as on another machine, is as it was.
