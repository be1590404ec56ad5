# An event that Synapse held only as an outlier passed for delivered

**How it showed.** With a third server down for 25 seconds, the first of 30 messages never entered Synapse's timeline.

**Found by.** A model that tested the fixes for rooms shared with Synapse.

**Cause.** A shown event was believed after three sendings, although the hole before it was still open.

**Fix.** The eight events after a lacking one stay owed for as long as that, and are then sent once more.

**Test.** The scenarios `message-that-synapse-made-an-outlier-is-sent-again`, `invite-that-synapse-dropped-is-sent-again` in `tools/known-issues`.

**Cost.** More repeats beside an event that is never stored.

**Since then,** [Synapse is asked for its timeline](../confirming-deliveries.md), which shows an outlier directly. This rule remains for a server without a user, which Synapse does not tell. By reading, it misses a hole that consists only of events which are not its to send.
