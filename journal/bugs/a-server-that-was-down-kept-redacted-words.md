# A resident that was merely down kept redacted words, if the redaction was redacted too

**How it showed.** In a room of version 10 it gave the words, and said `caught_up: true`.

**Found by.** A model that followed the leads of earlier checks.

**Cause.** A redacted redaction names no target. Its server was asked for that only if the history visibility had hidden it.

**Fix.** That server is also asked about one from a time when we were in the room.

**Test.** The scenario `server-that-was-down-obeys-a-redacted-redaction` in `tools/known-issues`.

**Cost.** A room stays loaded while such a question is open.
