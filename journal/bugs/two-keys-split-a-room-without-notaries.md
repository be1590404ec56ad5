# A stranger's two keys split a room without notaries

**How it showed.** A stranger showed A one key and B another, and joined through A. B could not check that join, and stopped at it.

**Found by.** The documents listed it.

**Cause.** In such a room each server asks an event's origin for the key, and the origin can tell each another.

**Fix.** None is possible. B gets the same bytes if the stranger is honest and A has forged the join under a key of A's making. In one run B must take the join, and in the other it must not. These were tried against that, by reasoning:

- *B believes A, through which it joined.* A could then forge any server's events. The room's maker has declined to name anybody with that power.
- *B believes most residents.* Names cost nothing, and with two residents there is no majority.
- *B takes the join as a parent, but not as state.* Its states then differ from A's for good, which is the split.

B names the key in its status, and `roomstate keys approve` ends it. New rooms name notaries.

**Test.** The scenario `room-without-notaries-is-not-split` shows this stated limit.
