# A contact whose last user had left stopped all sends for good

**How it showed.** Its leave waited for ancestors that it no longer handed over, and every send got 503.

**Found by.** A model that tested the fixes for rooms shared with Synapse.

**Cause.** It still answered `make_leave`, so it counted as [ahead of us](a-stuck-resident-s-message-lifted-a-ban.md).

**Fix.** A server that refuses us its own forward extremity shows none.

**Test.** The scenario `contact-that-has-left-silences-nobody` in `tools/known-issues`.

**Cost.** One more request whenever a Matrix server names an event that we lack.
