# A redaction that was itself redacted no longer held on a refilled server

**How it showed.** In a room of version 10, a message was redacted, and then that redaction. The server lost its disk, was refilled, and took the whole message again.

**Found by.** Somebody who made or tested the fixes after `9ed6d44`. Who it was is not recorded.

**Cause.** Before version 11 the redacted copy of a redaction names no target. The server that had obeyed it knew the target from its own log alone.

**Fix.** A server asks its replicas about such a redaction, as it does about one that it ignores, and the answer names the target. A server that first gets the room afterwards cannot know it, since no event says so.

**Test.** `redacting::a_redaction_that_is_itself_redacted_still_holds_after_one_disk_and_another`.

**Cost.** The answer between replicas has a new form for such a redaction. About 40 bytes of memory for each obeyed redaction in such a room.
