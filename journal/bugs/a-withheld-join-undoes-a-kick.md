# A withheld change of profile undoes a kick, and the kicked server reads on

**How it showed.** In a closed room, a user left an event waiting for a join of its own that cites the old public rule, and was kicked. Somebody else delivered that join, and the server read a later message. A ban holds.

**Found by.** A tester of [the fix for revived joins](a-waiting-message-undoes-a-leave.md). The bug is older.

**Cause.** By reading, the late join has a later position than the kick, and `revived_joins.rs` counts only kicks after the join.

**Fix.** None has been tried. It could compare with the first join of the line.

**Test.** The scenarios of `tools/known-issues/kicks.py`, which are expected to fail.

**Cost.** None.
