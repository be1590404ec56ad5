# A hostile moderator can have the residents of a large room refuse messages and joins

**How it showed.** A moderator sent 14,000 messages on a far branch, with 21 backdated bans and then one a second, while members claimed a backlog. From the 29th second on, the admin's messages and all templates got 429.
That breaks the 10 seconds of [promise 1 and the 3 seconds of promise 2](../../SECURITY.md#what-one-hostile-server-cannot-do). Nothing is lost and no answer is wrong.

**Cause.** That is just what a slow heal looks like, and [a resident waits for the end of one](merging-at-the-deadline-made-a-slow-heal-collapse.md), until its first ban has been here for two minutes.
The moderator can then begin again. It takes the power to ban, kick or set an ACL: rejected bans, those of a demoted moderator and leaves do not count,
nor do [an honest moderator's new bans](a-flood-made-a-heal-of-honest-bans.md), [if they arrive in time](a-flood-delays-honest-bans-into-a-heal.md). But after a real partition with many bans, any member that serves the backlog slowly, or claims to have more, can stretch that one wait within the two minutes.

**Fix.** None yet. Restrictions never wait, so an admin can demote or ban the moderator, which ends the wait at once.

After 30 seconds a resident can make events that lack the bans, merge the part that it has, or wait. The first breaks promise 4. The second was built, with four variations, and made joins fail in an honest heal of 250,000 conflicts.
One resident cannot tell that heal from this attack, since a moderator can sign the same events with the same timestamps. That does not show that no cheap merge of a part exists.
Not tried: having all residents cut a backlog at the same ban, so that their merges are alike.

**Test.** `moderator-s-backlog-stops-no-message` in `tools/known-issues/backlogs.py`, which is expected to fail.

**Cost.** None.
