# One member room that was out of reach delayed every sync by 30 to 110 seconds

**How it showed.** With that room's residents down, messages in a purely local room took as long.

**Found by.** A model that tested the client API.

**Cause.** The room's state was asked for eight times. Half a second after it was skipped it got a new mark, which needs no
resident, and the next sync began again.

**Fix.** A sync reads a member's room anew only if a resident proves one entry within five seconds. A skipped room stays skipped
until one does, and no sync waits for it.

**Test.** `tools/known-issues`: `room-out-of-reach-does-not-hold-up-the-others`.

**Cost.** One more request for each room that comes anew.

**Not taken.** A deadline for the whole room, which a large state on a healthy network would miss.
