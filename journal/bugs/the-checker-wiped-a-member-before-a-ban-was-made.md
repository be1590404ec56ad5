# The simulation blamed a member for two events that were made after it had lost its disk

**How it showed.** Seed 53020081 with `--members` reported that a member never showed a ban and a redaction. Both had been asked of a paused resident. That resident went on, and
made them, only once the member's disk had been wiped.

**Found by.** The simulation.

**Cause.** The checker's. A member must show every acknowledged event that was asked for before its disk is lost. So the wipe waits for the requests that are under way, but it knew only of
those that send messages.

**Fix.** The wipe waits for bans and redactions too. What a member must show is unchanged, and it now has to show those two events before it is wiped.

**Test.** `roomstate-lab simulate --members --seed 53020081`, which fails on `0ddf3a8`, and passes with this change alone. Other changes redraw that seed.

**Cost.** None.
