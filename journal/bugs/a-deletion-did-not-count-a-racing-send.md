# `delete-room` destroyed a message that was acknowledged while it ran

**How it showed.** With the other resident down, a send and the deletion of its room both got 200, in 24 of 24 rooms.

**Found by.** Reading [the fix that counts undelivered events](a-deletion-destroyed-undelivered-events.md).

**Cause.** The room went on taking events between the count and the deletion.

**Fix.** After a count of zero the room's door is closed, and the events are counted again. It opens if the deletion is refused or its request is dropped.

**What else was weighed.** Closing it before the first count would stop the room for 10 seconds for each deletion that is refused.

**Test.** The scenario `deletion-counts-a-send-that-races-it`.

**Cost.** An event that meets the closed door gets 503, for 10 seconds if another has just slipped in and cannot be delivered.
