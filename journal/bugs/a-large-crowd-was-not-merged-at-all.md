# A large or growing crowd was not merged before a moderator's ban, which then undid that moderator's bans

**How it showed.** A resident had 100 forward extremities that lacked a moderator's ban, and 1,300 that had it. The admin banned the moderator, and the first ban was gone.
So it was in 6 of 7 runs if the moderator was still sending 900 messages on a parent from before its ban.

**Found by.** A tester of the fix for [late retries and crowds](a-late-retry-lifted-a-ban.md), which had caused it.

**Cause.** To shorten the wait, the [dummy events](a-resident-s-ban-in-a-crowd-undid-bans.md) stopped if the rest could not merge the whole crowd, or if a flood had tripled their number. But merging a part is often enough.

**Fix.** Both rules are gone. Up to 64 dummy events went first, as before.

**Test.** `crowds::a_crowd_that_is_too_large_to_merge_whole_is_merged_in_part`. It replaces a test that required no dummy event before such a ban. Its crowds exceed the present limit of 256.

**Cost.** Banning a moderator who is flooding takes 1.3 to 2.3 seconds in place of 0.04, and sends dummy events, also [where they do not save the earlier ban](a-moderator-s-ban-still-undoes-its-bans-on-some-forks.md).
