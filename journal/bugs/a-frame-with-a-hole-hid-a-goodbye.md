# A member that caught up hid a goodbye for good, which every resident showed

**How it showed.** An event with an old date lay between a user's goodbye and its leave, and the feeder left that to a gap.

**Found by.** A model that tested joins and members.

**Cause.** The way from the leave to the goodbye was sought in the frame alone, and "not found" was taken for "no".

**Fix.** If a new frame cites events that the member lacks, the witnesses say which of its forbidden events precede what forbids them.

**Test.** The scenario `goodbye-is-shown-beside-a-slow-clock` in `tools/known-issues`.

**Cost.** The feed waits for that answer.
