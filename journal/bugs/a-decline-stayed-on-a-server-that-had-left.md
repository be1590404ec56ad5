# An acknowledged decline stayed on a server that had left the room

**How it showed.** A user was invited by a user of the same server, who then left. The guest declined and got 200, but the room kept the invite. A join without `via` got 200 in the same way, also for a user who had been banned since.

**Found by.** A tester of the clients and connectors.

**Cause.** Only the invite of another server was declined through that server. Any other membership was made on our own copy, whether or not anybody still read that.

**Fix.** Such a decline goes through the servers that had stayed in the room. The author refuses any other membership of a user who is not joined, and says that it needs `via`. A retry of an earlier request is still answered.
We cannot tell whether those that have stayed are only members, who have no other resident. So the operator can still have a join made on our copy, by naming this server alone in `via`.

**Test.** `leaving::a_server_that_has_left_declines_through_another_and_makes_no_join_by_itself`, and `the_last_resident_can_return_to_its_members` for that way back.

**Cost.** A join without `via` no longer brings a server back into a public room. A decline fails while none of the servers that had stayed takes it.
