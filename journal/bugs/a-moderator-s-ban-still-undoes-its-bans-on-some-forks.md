# A ban of a moderator still undoes that moderator's bans beside a very large crowd or a far branch

**How it showed.** A moderator banned a user, and was then banned itself. The first ban was gone in three cases:

1. A member had 40 heads, and its user might not speak and did not outrank `users_default`.
2. A resident had 1,500 forward extremities that lacked the first ban. 1,100 are enough, and 700 are not.
3. A resident had a message whose parent was from before the first ban and 1,200 other messages.

**Found by.** A tester of the fixes for [members](a-ban-of-a-moderator-in-a-crowd-undoes-its-bans.md) and [residents](a-resident-s-ban-in-a-crowd-undid-bans.md) in a crowd.

**Cause.** The second ban leaves out a branch that lacks the first, so their merge judges the first again, after its sender has lost its power.
The member's user can send no event that merges. The resident sends at most 64, and none for a far branch.

**Fix.** None yet. Merging without a limit would let a moderator put off its own ban. Until there is one, send the lost bans again.

**Test.** The three scenarios of `tools/known-issues/crowds.py`, which are expected to fail.

**Cost.** None.
