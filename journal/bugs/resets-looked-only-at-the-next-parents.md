# `resets` missed a reset among many forward extremities

**How it showed.** With 81 forward extremities the current state had lost a ban, and `resets` gave none.

**Found by.** A model that followed up the leads of earlier checks.

**Cause.** It looked at the parents of the next event, and not at all forward extremities.

**Fix.** It finds the present as `entry` does.

**Test.** The scenario `reset-among-many-heads-is-listed`.

**Cost.** Like `entry`, it gets 503 while the room is catching up.
