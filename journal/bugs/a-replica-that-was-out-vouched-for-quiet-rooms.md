# A replica that was out vouched for quiet rooms, and gave redacted words by `/event`

**How it showed.** It answered 503 about the room. But a member whose witness it was said `caught_up` throughout the cut, and a Matrix server got a message whose redaction the other replicas had acknowledged.

**Found by.** A model that tested the replicas.

**Cause.** The gate asked whether the server may be out only on routes whose path names a room.

**Fix.** The gate lists the two routes that speak of rooms without naming one. `idle_rooms` stays open like `/heads`, since servers catch up by it.

**Test.** The scenarios `replica-that-is-out-confirms-no-quiet-room` and `replica-that-is-out-gives-no-redacted-words`.

**Cost.** While it is out, `/event` is refused for the rooms in which it is a member too.
