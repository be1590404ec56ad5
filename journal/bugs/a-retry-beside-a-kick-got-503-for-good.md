# The retry of a message that had crossed a kick got 503 for good

**How it showed.** The send had got 200. With all servers up its retry got "your server may not read that event", and so did `events` and `state`.

**Found by.** A model that tested joins and members.

**Cause.** The removed member fetched its own event from residents, which give it only the ancestors of its removal.

**Fix.** A retry is answered from the member's own copy. Any other request for an event beyond the removal gets 403.

**Test.** The scenario `retry-of-a-send-beside-a-kick-is-answered` in `tools/known-issues`.

**Cost.** A removed member asks its witnesses once more for an event that it lacks.
