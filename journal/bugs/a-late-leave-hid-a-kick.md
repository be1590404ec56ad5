# A late leave hid a kick, so that the kicked server read on

**How it showed.** A user had two changes of profile, and left a leave waiting that cited the older. It was kicked. When the leave woke, it took the kick's place in the state, and the same merge undid the leave of a second user.
That user's server read new messages.

**Found by.** A tester of the fix for [a leave that a waiting message undoes](a-waiting-message-undoes-a-leave.md).

**Cause.** The kick and the leave had both replaced the newer join. So the kick was not in the line of the user's entry, and a kick that has replaced the user's last join was taken to have failed otherwise.
With no removal, the second user's join was not [revived](../../docs/protocol/access.md#joins-that-a-reset-brings-back).

**Fix.** Such a kick counts if its user is not joined, and it passes in the present state. Without that check a demoted moderator could backdate one, to shut an honest server out.

**Test.** `reading::a_kick_counts_although_a_late_leave_has_taken_its_place`.

**Cost.** Such a kick is read and checked whenever its server's place in a closed room is asked for. It stops counting if its moderator leaves or loses the power to kick. A ban is not hidden in this way.
In the test, the server that has hidden its kick can then read neither that kick nor its own leave.
