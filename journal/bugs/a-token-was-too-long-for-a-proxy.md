# Behind nginx, a member could not scroll back past a wide fork

**How it showed.** Its own token got 414.

**Found by.** A model that tested policy servers and proxies.

**Cause.** A token named up to 400 events, which is 34 KB.

**Fix.** It names up to 64. Larger places were stored already.

**Test.** `tools/known-issues`: `member-scrolls-back-behind-nginx`.

**Cost.** More places are stored.
