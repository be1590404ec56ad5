# After a lost disk, `/sync` gave a ban a second time without `limited`

**How it showed.** It took a user who had never been joined.

**Found by.** A model that tried to break the fixes of the client API.

**Cause.** Such a user's news has no state, and only a whole state made it `limited`.

**Fix.** It is `limited` for every holder of a lost stream.

**Test.** `tools/known-issues`: `ban-comes-once-after-a-lost-disk`.

**Cost.** None.
