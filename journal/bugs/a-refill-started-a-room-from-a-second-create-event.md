# A refill started a room from a second create event

**How it showed.** A room's maker pushed a second create event under an unknown key, and published the key during a refill. The server held the false room, and never became ready.

**Found by.** A model that tested the replicas.

**Cause.** Parked events came back as the replica's own, and before its rooms.

**Fix.** The rooms come first, and an event that a remote server first delivered starts no room. That source decides nothing else, so it cannot get an acknowledged event refused.

**Test.** The scenario `refill-keeps-the-room-s-create-event` in `tools/known-issues`.

**Cost.** An optional field between replicas. Beside an older replica only the order protects.
