# A new resident kept redacted words in its member's outbox

**How it showed.** A member became a resident while one of its messages was unconfirmed. The message was redacted later, and its words stayed in `server.db`.

**Found by.** [The promise check](../../tools/promise-check/README.md), with seed 73133.

**Cause.** The handover copied the outbox to the owed events, which the room takes and deletes, and left the outbox itself. A resident's redactions do not look there.

**Fix.** The outbox is deleted with the timeline, and the file is scrubbed.

**Test.** The scenario `new-resident-keeps-no-words-that-it-had-as-a-member`. A first form, with a confirmed message, held without the fix.

**Cost.** One checkpoint for each handover. An outbox that an earlier version's handover has left stays until the room is deleted or joined anew.
