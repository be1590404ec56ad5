# Parents that are never used put off a due merge, so banning a moderator undoes its ban

**How it showed.** A moderator's late message had been due for a merge for 30 seconds. The admin banned that moderator, and its earlier ban was undone. Just before, a message had been refused,
a stranger had asked for a template, or the room had got more than 20 forward extremities.

**Found by.** A tester of [the fix for the check for a retry](a-check-for-a-retry-used-up-a-due-merge.md). [Merging a crowd first](a-resident-s-ban-in-a-crowd-undid-bans.md) has brought the last of the three cases.

**Cause.** By reading, `Parents::merge` begins a new quiet period for parents that may be thrown away.

**Fix.** None has been tried. A restriction could merge lagging branches whatever the quiet period.

**Test.** The scenarios of `tools/known-issues/dues.py`, which are expected to fail.

**Cost.** None.
