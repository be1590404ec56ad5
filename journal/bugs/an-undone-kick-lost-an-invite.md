# A kick that was undone lost an invite for good

**How it showed.** In a partition a moderator kicked an invited user, and was demoted on the other side. After the heal the invite was in force, but not listed if anybody had read `GET /invites` meanwhile.
That request also took 5 seconds while a replica was paused.

**Found by.** A tester of the fix for [invites that a third server has ended](a-third-server-s-ban-left-an-invite-listed.md).

**Cause.** The list deleted invites by the present state, which can still change, and waited for the replicas to do the same.

**Fix.** The list only leaves them out, and writes nothing. They are deleted when another invite from their server or address would otherwise be refused.

**Test.** `inviting::an_invite_is_listed_again_once_its_kick_is_undone`. `invites_that_have_ended_give_way_when_their_server_has_had_its_share` guards the limit.

**Cost.** An ended invite keeps its record, counts towards the table's total, and is listed again while its room cannot be asked. One that was deleted to make room does not come back.
