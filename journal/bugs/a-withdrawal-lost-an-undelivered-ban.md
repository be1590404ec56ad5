# Withdrawing an assumption made by hand lost a ban that was not yet delivered

**How it showed.** A ban got 200 while Synapse was out of reach. The operator withdrew the assumption and assumed a later state. The ban was then in neither server's state.

**Found by.** A model that tested rooms shared with Synapse.

**Cause.** The queue was a position in the log, and an event that waits has none. Nothing gave the ban a state again.

**Fix.** Before a withdrawal, all that is due goes onto the followers' lists, by ID, and is sent while it waits. A state that is assumed by hand is also assumed for such events, if they are no deeper than its event and not among its ancestors.

**Test.** The scenario `withdrawal-loses-no-undelivered-ban` in `tools/known-issues`.

**Cost.** One request can make several assumptions, all of which are listed. A withdrawal writes a row for each event since the room's first assumption.
