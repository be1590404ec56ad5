# A kicked moderator's knock on a fork gets its backdated redaction obeyed

**How it showed.** After the kick, its server sent a message, a redaction, a leave and a knock, on a parent from before the kick. The resident and a member erased the admin's message, and the member showed the backdated one.

**Found by.** A tester of the fix for long lines of memberships. The bug is older.

**Cause.** By reading, the knock becomes the entry, and the kick is not in its line. `reach_of` and `precede_first_loss` follow only that line.

**Fix.** None has been tried. Both could count a kick that the line has passed over.

**Test.** The scenarios of `tools/known-issues/knocks.py`, which are expected to fail.

**Cost.** None.
