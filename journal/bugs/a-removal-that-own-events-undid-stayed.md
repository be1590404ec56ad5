# A server stayed shut out although its own events had undone its removal

**How it showed.** In a partition, A's moderator banned B's only user. On B an administrator joined, demoted that moderator, which defeats the ban, and left.
After the heal the states differed for good.

**Found by.** Somebody who made or tested the fixes after `9ed6d44`. Who it was is not recorded.

**Cause.** B offered only its oldest join in force, which A had already and knew to be banned. The administrator's join would have passed on A, but B never
offered it, since that user had left.

**Fix.** A refused server also offers joins that its removal does not lead to, whatever became of their users. The door judges them like any stranger's join, so
a hostile server gains nothing: it could have joined anyway. If no such join passes, the removal stands, and the server now says `caught_up: false` once it
holds the kick, ban or ACL and nobody else shares the room with it. Before, only a refusal by its join contact had that effect.

**Test.** `converging::a_removed_server_gets_back_in_by_the_join_of_a_user_who_undid_the_removal_and_left` and
`a_server_that_only_its_own_refused_events_keep_in_the_room_is_in_doubt`.

**Cost.** A refused server looks through its last 65,536 events once more for each refusal, and offers up to seven more joins. Names and budgets bound what the
other side does with them, as before.

**What no design can close.** Take two runs in which A bans B's user and then makes the room invite-only. In the first, B is honest and cut off, and a second
user joins there and changes their name, which Matrix's resolution upholds. In the second, B is hostile, learns of the ban, and writes the same two events on the
same parents with the same times. A is sent the same bytes in both. If it takes them, any server that was ever in a room can undo its removal and read on. If it
does not, the honest B never converges. Nor can B give way, for it has acknowledged those events, and A cannot show it the later ones without letting a removed
server read. We keep the removal, and B says that it is in doubt. Taking the events and still not letting B read would not help: B would lack A's later state, and
other servers would honour that join. Any join that passes now ends it, such as an invited user's. [Two servers whose own ACLs deny each
other](servers-that-deny-each-other-differ.md) are the same case from both sides.

The scenario once held in some runs, which does not refute this. A took B's events in [the second after the ban](a-banned-server-had-a-second-to-get-back-in.md), and would have taken a hostile B's as well.

A second attempt looked for evidence that only the honest B has. B chooses its events' times and parents. That it had not fetched the ban shows nothing, since a hostile B can write those events in advance and cut itself off.
A third server's word that it had them in time [does not help either](a-resident-without-the-ban-lets-a-server-back-in.md). So `removed-server-gets-back-into-a-closed-room` shows a stated limit.
