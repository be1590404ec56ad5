# Own keys judged an event of a room with notaries

**How it showed.** The same lines resolved with the create event first, and got "bad signature" with it last.

**Found by.** A model that followed up the leads of earlier checks.

**Cause.** Without its room, an event was refused by the server's own keys, which need not count there.

**Fix.** The operator's or a replica's event is parked until its room is held, and judged then.

**Test.** The scenario `event-before-its-create-event-is-judged-by-the-notaries` in `tools/known-issues`.

**Cost.** A forgery that is posted before its create event is saved, and counts as waiting.
