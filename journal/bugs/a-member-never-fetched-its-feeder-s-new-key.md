# A member never fetched its feeder's new signing key

**How it showed.** It refused each update, and stayed read-only.

**Found by.** A model that tested the core.

**Cause.** It fetched a feeder's keys only if it knew none.

**Fix.** It fetches them again after an update has failed its check.

**Test.** The scenario `member-follows-a-feeder-with-a-new-key` in `tools/known-issues`.

**Cost.** None.
