# Requests that a member had not finished at its handover were doubled, refused or never answered

**How it showed.** A message without a transaction ID was made twice if a retry was under way at the handover. After a handover and a restart, the retry of an undelivered message got 503 for good. After a handover and a new join, the retry of an acknowledged one got 403.

**Found by.** A model that tested the core.

**Cause.** The member's memory of refused requests was handed over once, while a running request had taken its entry out. The newest event was dropped without a refusal if the room did not take it. And the outbox stayed in memory, so the next join refused all that no witness had saved.

**Fix.** Each later request hands that memory over again. An event that the room does not take and that does not stay owed is refused. The end of a former membership ignores its outbox.

**Test.** The three scenarios in `requests_at_handovers.py`.

**Cost.** An unacknowledged last event whose parents the room lacks gets 403 with its ID, where a running server used to offer it on.
