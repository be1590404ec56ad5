# A crossing lifted a ban by merging a message that Synapse had long stored

**How it showed.** A resident stopped before Synapse had shown its message, and Synapse purged it. After the crossing our dummy event made everybody merge the old state.

**Found by.** A model that tested the fixes for rooms shared with Synapse.

**Cause.** [The fix for crossings](a-crossing-dropped-an-acknowledged-event.md) took "not shown" for "never had".

**Fix.** Only an unshown state event that the source's state lacks keeps its forward extremity. A message is merged only if that changes no entry.

**Test.** The scenarios `crossing-lifts-no-ban-for-a-delivered-message`, `message-sent-in-a-partition-reaches-synapse-after-the-crossing` in `tools/known-issues`.

**Cost.** A message whose parents Synapse has purged is not delivered if its merge would reset state. The status counts it.
