# On a member, a ban ended only the last of two invites

**How it showed.** Two servers invited one user of a member, and a third banned that user. The first invite stayed listed.

**Found by.** A tester of the fix for [invites that a third server has ended](a-third-server-s-ban-left-an-invite-listed.md).

**Cause.** A member has only the user's present entry, and the ban cites only the last invite.

**Fix.** A member also leaves out an invite that had come by the time that the kick or the ban bears.

**Test.** `inviting::a_ban_ends_the_invites_of_two_servers_on_a_member`.

**Cost.** That time is from another server's clock. If it is ahead, a new invite is listed only once the member's state has it. If it is behind by more than the first invite's age, that one stays listed.
