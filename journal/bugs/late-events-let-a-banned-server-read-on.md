# Three kinds of late event let a banned server read on

**How it showed.** In a closed room, a hostile server leaves a message waiting, and is banned. Somebody else then delivers the withheld parent, which the banned server cannot do itself. It reads new messages again, also after a restart, in each of these cases:

1. The moderator who made the ban has been demoted since. The merge undoes the ban, and the banned user is joined again.
2. The withheld parent is an invite of a further user, so no moderator could see it before the ban. That user then joins.
3. A further user has joined and left on one of 120 branches, which the ban does not merge. The current state shows the leave when the moderator bans, and the late message undoes it.

**Found by.** A tester of the fix for [a leave that a waiting message undoes](a-waiting-message-undoes-a-leave.md). All three are older than that fix.

**Cause.** The state is what Matrix's resolution prescribes. The rule for [revived joins](../../docs/protocol/present-state.md#joins-that-a-reset-brings-back) covers none of them: in the first case the ban has failed,
in the second the join is new, and in the third the ban does not descend from the join.

**Fix.** None. **No fix has been tried**, and none has been shown to be impossible. A fix for the first must still let a user read whose ban [a concurrent demotion](a-waiting-message-undoes-a-leave.md) has defeated.
The user shows as joined in each case, and can be banned.

**Test.** The three scenarios in `tools/known-issues/resets.py`, which are expected to fail.
