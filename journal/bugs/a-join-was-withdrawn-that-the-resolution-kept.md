# A resident said that state resolution had undone a join which the resolution kept

**How it showed.** Two residents held the same 22 branches. One had the user joined, and the user's own server gave 503.

**Found by.** The simulation, with seed 210733588, and a model that tested the core.

**Cause.** It judged by the state of its 16 chosen parents, and made no event that could merge the others.

**Fix.** If that state knows nothing of the user, and there are more forward extremities, the resolution of all of them decides.

**Test.** The scenario `join-that-the-resolution-keeps-is-not-withdrawn` in `tools/known-issues`.

**Cost.** One small resolution. If over 4,096 entries differ, the chosen parents still decide.
