# A member obeyed a backdated redaction that residents ignored, after its sender had knocked many times

**How it showed.** A kicked moderator backdated a redaction, and knocked and withdrew 20 times while a member was down. The member erased the message, and every
resident kept it.

**Found by.** Somebody who made or tested the fixes after `9ed6d44`. Who it was is not recorded.

**Cause.** Witnesses looked through 32 memberships for the first that had taken the right. All of those descended from the redaction, and the kick lay beyond
them.

**Fix.** Past those 32, the entry that had arrived last before the message was looked at too. That [made witnesses disagree](witnesses-disagreed-about-a-long-line-of-knocks.md), and has been replaced.

**Test.** `evading::many_later_memberships_do_not_make_a_member_obey_a_backdated_redaction`.

**Cost.** See the fix that replaced it.
