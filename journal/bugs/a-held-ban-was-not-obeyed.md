# A server showed a ban, and still let the banned server read and talk

**How it showed.** One admin changed a power level while cut off. Another made a moderator, who was cut off in turn and banned a
user. A server that got both branches late had the ban in its current state, and did not obey it.

**Found by.** The outside checks of `9ed6d44`.

**Cause.** The replay of unmerged events put the older, unmerged power levels over the newer, merged ones. The moderator then had
no power. The real merge orders those two by their senders and their times.

**Fix.** If an event fails in that replay, a second one begins at the power levels that the unmerged events build on, and gives
the merged power levels since then their turn. What passes in either is obeyed. Simply trying each ban under the chosen parents'
levels would have let a moderator ban on after an unmerged demotion.

**Test.** `reading::a_ban_is_obeyed_although_older_unmerged_power_levels_lack_its_moderator`.

**Cost.** A second replay whenever an unmerged event fails in the first, through at most 1,024 merged power levels.
