# A replica vouched for records that it had given up before its upgrade

**How it showed.** Both replicas were restored. The first accepted its loss under f13052e7, and was upgraded. The second then served a token that had been logged out.

**Found by.** Reading [the fix for replicas that are restored in turn](replicas-restored-in-turn-revived-tokens.md). A scenario then showed it.

**Cause.** That version kept no trace of what an accepted loss had cost, and the missing number was read as "none".

**Fix.** While its memory of a replica is from that version, or it has none, a server counts every loss that it has ever accepted. The first request from that replica with all its records ends the doubt.

**Test.** The scenarios `loss-accepted-before-the-upgrade-revives-no-token` and `disk-lost-before-the-upgrade-still-counts`.

**Cost.** A disk that is lost between the upgrade and that request may take an `accept-loss` that was not needed.
