# A stuck resident that restarted before its Synapse lifted a ban there

**How it showed.** It said `stuck`, and took a message on old parents.

**Found by.** A model that tested the fixes for rooms shared with Synapse.

**Cause.** What a server had shown was kept only in memory.

**Fix.** At the start, the stored gap of a chosen Matrix server stops sends again.

**Test.** The scenario `restarted-stuck-resident-lifts-no-ban` in `tools/known-issues`.

**Cost.** If that server is gone for good, sends need `accept-loss`.
