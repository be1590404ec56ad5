# A room's creator could not accept an invite back by a join

**How it showed.** `POST join` got 400.

**Found by.** A model that followed up other models' leads.

**Cause.** A held room without a stored join was refused, even if this server had left it.

**Fix.** Such a room is joined like any other that was left.

**Test.** The scenario `creator-can-accept-an-invite` in `tools/known-issues`.

**Cost.** None.
