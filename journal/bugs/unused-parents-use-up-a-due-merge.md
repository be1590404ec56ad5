# Parents that are never used put off a due merge, so banning a moderator undoes its ban

**How it showed.** A moderator's late message had been due for a merge for 30 seconds. The admin banned that moderator, and its earlier ban was undone. Just before, a message had been refused,
a stranger had asked for a template, or the room had got more than 20 forward extremities.

**Found by.** A tester of [the fix for the check for a retry](a-check-for-a-retry-used-up-a-due-merge.md). [Merging a crowd first](a-resident-s-ban-in-a-crowd-undid-bans.md) has brought the last of the three cases.

**Cause.** `Parents::merge` begins a new quiet period for parents that may be thrown away, and the ban relied on a merge being due.

**Fix.** It no longer does: [what lacks the moderator's bans is merged first](a-moderator-s-ban-still-undoes-its-bans-on-some-forks.md), due or not. Looking for that puts no merge off.
Unused parents still begin a quiet period, since otherwise all templates that are made together would merge the same branches. That delays only branches without a restriction, by two minutes at most.

**Test.** `crowds::a_ban_of_a_moderator_undoes_no_ban_whatever_has_used_up_a_merge_that_was_due`, which has all three cases.

**Cost.** That of the other fix.
