# An invited user's `/sync` kept the redacted reason of its invite

**How it showed.** An invite's reason was redacted. Every other answer to clients had the redacted copy, and `invite_state` had the words, on residents and members.

**Found by.** The search for erased words, once it covered every route of the federation listener and the client API. It found nothing else.

**Cause.** Servers keep an invite whole, because the rules read more of it than redaction leaves. Clients get it redacted, but the preview was made from the stored copy.

**Fix.** The preview has the redacted copy too. A server outside the room does not hear of the redaction.

**Test.** `clients::erased_words`. `redacting::moves` runs the same search after an export, a withdrawal and a refill.

**Cost.** None.
