# A ban was undone that came while dummy events went before its sender's own ban

**How it showed.** In a crowd, a moderator's ban was acknowledged while the admin's request to ban that moderator was merging. It left the state at the next merge.

**Found by.** A tester of [the fix](a-moderator-s-large-bans-put-off-its-own-ban.md) that caused it.

**Cause.** The endangered restrictions were sought once, before the first dummy event.

**Fix.** When nothing is left to merge, they are sought again if a restriction has come meanwhile, three times in all at most.

**Test.** `crowds::a_ban_amid_the_merges_before_its_sender_s_own_ban_stays`.

**Cost.** A moderator who keeps banning can triple that search. What it bans after the last one can still be undone.
