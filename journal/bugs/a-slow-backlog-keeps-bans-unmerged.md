# A flood with many bans keeps those out of a large room's new events for two minutes

**How it showed.** A moderator sent 14,000 messages on a far branch, with 21 backdated bans and then one a second, while members claimed a backlog. After 30 seconds the admin's messages still lacked the first ban,
which breaks the time of [promise 4](../../SECURITY.md#what-one-hostile-server-cannot-do). The bans are obeyed meanwhile, and messages and joins are taken. But members are stale until the merge,
and one newcomer in three checked the whole history although it had a witness, which in a large room takes longer than promise 2 allows.

**Found by.** The developer who took out [the wait for a slow heal](a-moderator-s-backlog-stops-messages.md). It is the price of that.

**Cause.** That is just what a slow heal looks like, and [a large room does not merge half of one](merging-at-the-deadline-made-a-slow-heal-collapse.md), until its first ban has been here for two minutes.
It takes 256 events a second and more than 20 restrictions in force. A member without power can use an honest moderator's, [if they arrive late or look older](a-flood-delays-honest-bans-into-a-heal.md).
One resident cannot tell the heal from the attack, since a moderator can sign the same events with the same timestamps.

**Fix.** The exception is gone, since [merges are cheap](../merge-budget.md), and a restriction is merged at its deadline whatever is arriving. What follows is from before that.

To demote or ban a hostile moderator ends it, since its further bans are then not in force. [That merges the earlier ones](a-demotion-in-a-slow-heal-lifted-bans.md).

After 30 seconds a resident can make events that lack the bans, merge the part that it has, or make none. The last lets an attacker stop the room. The second was built in several ways, and each made an honest heal of 250,000 conflicts collapse.
So did having all residents cut the backlog at the same ban. With `roomstate-lab scale --residents 100 --newcomers 150 --duration 200 --conflicts 250000`, a cut at every 256th restriction made 205 large merges,
one at every 1,024th made 266, and none made 245. Joins failed in all three. Merges with the same cut still differ on our own side, and a resident must build on its own events.
Not tried: merging at the deadline whenever that merge is small. It would stop the attack above, but not one that forks before some thousands of joins.

**Test.** `moderator-s-backlog-is-merged-in-time`, `slow-clock-s-bans-are-merged-in-time` and `bans-behind-a-flood-elsewhere-are-merged-in-time` in `tools/known-issues/backlogs.py`, and `Backlog::merged_at` in `crates/protocol/src/parents/tests/`.

**Cost.** None.
