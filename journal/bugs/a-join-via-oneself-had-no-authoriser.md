# A join through this server alone was refused in a restricted room

**How it showed.** A join whose `via` named only this server got 403 in a restricted room, although one of its users could authorise it.

**Found by.** A tester of the fix for [servers that have left](a-decline-stayed-on-a-server-that-had-left.md).

**Cause.** Such a join is made on our own copy, and that way did not look for an authoriser.

**Fix.** It looks for one as a join without `via` does.

**Test.** `inviting::a_join_via_this_server_alone_gets_an_authoriser`.

**Cost.** None.
