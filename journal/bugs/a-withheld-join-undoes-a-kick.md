# A withheld change of profile undoes a kick, and the kicked server reads on

**How it showed.** In a closed room, a user left an event waiting for a join of its own that cites the old public rule, and was kicked. Somebody else delivered that join, and the server read a later message. A ban holds.

**Found by.** A tester of [the fix for revived joins](a-waiting-message-undoes-a-leave.md). The bug is older.

**Cause.** By reading, the late join has a later position than the kick, and `revived_joins.rs` counts only kicks after the join.

**Fix.** A join that a removal has not seen gives no rights if it cites a public join rule which its own parents had replaced. No honest server writes that.

**What failed.** An earlier fix was written, and both scenarios held: it counted every kick since the first join of the line, although the resolution had dropped it. But an honest change of profile wins over a kick too, if its user was invited again meanwhile.
So a join was excused while a user who had invited it since was still joined, and a tester showed that an honest server was shut out when that inviter left.
It was undone with [the rule that it rested on](late-events-let-a-banned-server-read-on.md#what-was-tried).

**Test.** `kick-outlasts-a-withheld-join` and its sibling in `tools/known-issues/resets.py`. `reading::a_change_of_profile_beside_a_kick_and_a_new_invite_counts` has the honest case.

**Cost.** An old state may be recalled, once for each such join and removal.

**A limit.** In a restricted room a withheld join needs no outdated rule, only another user of the same server to authorise it. An honest server writes the same when its user joins again beside the kick.
`kick-outlasts-a-withheld-join-in-a-restricted-room` shows it. Matrix's resolution has that user as joined, and a server reads by its state.
