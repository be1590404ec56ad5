# A member gave 404 for a message that it had just acknowledged

**How it showed.** A client sent a message, and asked for it by its ID. A moderator redacted it while the member had a gap.

**Found by.** [The promise check](../../tools/promise-check/README.md), with seed 73112.

**Cause.** By reading: the resident's copy was redacted, and the member lacked the redaction. A message without content is left out for clients, so that they get it once, and so it was for `GET /event`.

**Fix.** That request gives a user its own message even without the content. A 503 would have had no end if the content had gone with a disk.

**Test.** The scenario `own-message-is-not-denied-before-its-redaction-comes`, which posts such a copy to a resident.

**Cost.** The answer lacks `redacted_because` until the redaction has come.
