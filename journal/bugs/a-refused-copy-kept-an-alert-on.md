# A refused copy kept an alert on

**How it showed.** `roomstate_parked_events` stayed at 1 while the status listed nothing, so `EventsWait` never ended.

**Found by.** A model that tested the fixes to parking.

**Cause.** The metric also counted the copies with a verdict.

**Fix.** It is the sum of what the status lists. A verdict is also stored, since the key behind it may be gone after a restart.

**Test.** The scenario `refused-event-raises-no-alert`.

**Cost.** None.
