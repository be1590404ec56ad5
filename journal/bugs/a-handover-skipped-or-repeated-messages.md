# A handover skipped messages after a lost join, and repeated one from another side, without `limited`

**How it showed.** When a `lost` join held again, its client got none of five messages from the partition. A member that had changed sides and become a resident there
gave a message again after the heal.

**Found by.** A model that tested joins and members.

**Cause.** A handover said `limited` only if its list was long. It had an empty list for a lost join, and did not look at the events of a branch that the member had left.

**Fix.** A lost membership keeps its heads, so its list is whole. A handover says `limited` if the room lacks those heads or any event of the timeline.

**Test.** The scenarios `timeline-skips-nothing-when-a-lost-join-holds-again` and `message-comes-once-across-a-handover` in `tools/known-issues`.

**Cost.** More `limited`.
