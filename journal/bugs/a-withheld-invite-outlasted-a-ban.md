# A withheld invite let a banned server back in

**How it showed.** In a closed room, a server's second user invited a third and left. The invite was the withheld parent of a waiting message, so the moderator who banned the first user saw none.
Somebody else delivered it, the third user joined, and the server read new messages.

**Found by.** A tester of the fix for [a leave that a waiting message undoes](a-waiting-message-undoes-a-leave.md). The bug is older than that fix.

**Cause.** The resolution upholds the invite, and the rules let its user join. Only an unmerged invite needed a sender who is still joined.

**Fix.** A stranger's join is refused if its invite is from a server that is out of the room, and was [unseen](../../docs/protocol/present-state.md#joins-that-a-reset-brings-back) at a kick or ban of that server. It does not matter whose user is invited.

**What stays.** A server in the room that takes the join all the same, as Synapse does, [passes it on](a-resident-without-the-ban-lets-a-server-back-in.md).

**Test.** `reading::an_invite_outlasts_its_server_s_ban_only_if_the_ban_has_seen_it`.

**Cost.** An honest invite is lost if it crosses the removal of another user of its server, its sender was not joined in the state after that, and the server is out by the time of the join. The join gets 403, though its template is given. A new invite mends that.
