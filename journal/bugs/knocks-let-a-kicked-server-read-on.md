# A kicked server read later messages after it had knocked a few hundred times

**How it showed.** A server's user was kicked from a public room, which later became a knock room. After 260 knocks, the server was given the messages
between the kick and that change.

**Found by.** Somebody who made or tested the fixes after `9ed6d44`. Who it was is not recorded.

**Cause.** Only 256 memberships of a user are looked through for the last join. With none found, the server passed for
[one whose join had lost on another branch](a-server-never-learnt-that-its-join-had-lost.md), which may read up to the rule that closed the room.

**Fix.** That rule does not hold for a server whose entries in the present state rest on a knock or a leave of its own.

**Test.** `member_joins::a_kicked_server_that_buries_its_kick_under_knocks_does_not_pass_for_one_whose_join_has_lost`.

**Cost.** A server that had once knocked is not shown why a later join has lost, and [has to ask](a-join-that-no-server-of-the-room-took-stood.md).
