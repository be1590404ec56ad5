# A member's ban of a moderator undoes that moderator's bans in a crowd that nobody can merge

**How it showed.** As [with a kick](a-kick-in-a-crowd-undid-a-ban.md), but the member's user banned the moderator. The moderator's earlier ban of somebody else, which only one of 40 heads had, was then gone.
That is the right result of state resolution. But a member whose user may speak merges first, and keeps that ban.

**Cause.** One event cannot cite all the heads, and this user may send no dummy events. A ban goes out all the same.

**Fix.** None has been tried, and it is **still open**. The ban could wait as a kick does. A hostile moderator could then keep that user from ever banning it, with a crowd and one ban of its own, which is worse.
The user can ban the other again.

**Test.** `ban-of-a-moderator-in-a-crowd-undoes-no-ban`, in `tools/known-issues`, is expected to fail.

**Cost.** None.
