# A server that hid its leave ended a restored server's wait, and read on

**How it showed.** B left a closed room after A's backup, and was then banned. A was restored while the third resident was silent. B said that there was nothing new, so A had its
user as joined, and showed it new messages. It worked without the ban too.

**Found by.** Somebody who made or tested the fixes after `9ed6d44`. Who it was is not recorded.

**Cause.** The note outside the folder had a leave only if no other server remained, and a ban only if it ended a join.

**Fix.** The note has the leaves of the last 32 servers that have gone. A server is not believed while the room lacks its leave. That list is apart from the bans, so that
leaves cannot push those out. The ban of a user who had left is noted like any other, or its server could hand over the leave, join again on top of it, and hide only the ban.

**Test.** `catching_up::a_server_that_hides_its_leave_ends_no_wait` and `a_ban_is_waited_for_although_its_user_had_left`.

**Cost.** Without replicas, two more syncs for a commit in which a server leaves, or a user of a server that has left is banned. The note has a new field.
