# An event that was sent just after a withdrawal was never delivered, and left the state

**How it showed.** A topic got 200 while the source was out of reach, and ended in neither state.

**Found by.** A model that tested rooms shared with Synapse.

**Cause.** The follower's place was an event that now waited. The crossing read that as "all is sent", and then put the place after the topic.

**Fix.** A withdrawal puts each place back to before the first assumption, and notes by ID which later events have been dealt with. Merely going back would send purged messages again.

**Test.** The scenario `event-sent-after-a-withdrawal-is-kept` in `tools/known-issues`.

**Cost.** A new table in the room's file.
