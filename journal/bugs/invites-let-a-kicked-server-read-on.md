# A kicked server read later messages after an accomplice had invited it a few hundred times

**How it showed.** A server's user was kicked from a public room. An accomplice invited that user 260 times and was banned, and the room was closed. The kicked server
was given the messages up to the closing rule.

**Found by.** Somebody who made or tested the fixes after `9ed6d44`. Who it was is not recorded.

**Cause.** As [with knocks](knocks-let-a-kicked-server-read-on.md), the kick lay beyond the 256 memberships that are looked through. That fix went only by the server's own events.

**Fix.** A server does not pass for one whose join has lost if any of its users' memberships go further back than that.

**Test.** `member_joins::a_kick_that_an_accomplice_buries_under_invites_still_ends_what_its_server_reads`.

**Cost.** Such a server is not shown why a later join has lost, and [has to ask](a-join-that-no-server-of-the-room-took-stood.md).
