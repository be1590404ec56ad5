# One hostile witness stopped all of a resident's sends

**How it showed.** It pushed messages with unknown parents, and its ban got 503.

**Found by.** A model that tested the fixes for rooms shared with Synapse.

**Cause.** [Any chosen server](a-stuck-resident-s-message-lifted-a-ban.md) that was ahead stopped sends.

**Fix.** Witnesses count only if more than half of them are ahead.

**Test.** The scenario `one-witness-silences-no-resident` in `tools/known-issues`.

**Cost.** A hostile contact of the operator's own join can still do so.
