# A kicked witness stopped every join of its room

**How it showed.** On the module's new default, each join got 502 for good.

**Found by.** A model that tried to break the fixes to the module.

**Cause.** The witness still held the room, and answered 503 as if it were only behind.

**Fix.** It answers 404 with `has_left`, which counts as lacking the room.

**Test.** The scenario `witness-that-has-left-stops-no-join`.

**Cost.** Whoever may kick the witnesses can have the check skipped, unless `unverifiable` is `refuse`.
