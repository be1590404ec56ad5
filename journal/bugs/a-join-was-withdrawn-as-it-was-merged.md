# A join was withdrawn for a second, although nothing had undone it

**How it showed.** In one run of the promise check, seed 5130308, a newcomer that had just become a resident said that state resolution had undone its join. The
room had always been public.

**Cause.** By reading: the server read its current state, and then asked whether the join was merged. Each question chooses the parents anew, so the join could
be merged between the two. An old state without the join then passed for one that had resolved it away.

**Fix.** It asks whether the join is merged first.

**Test.** None of its own, since it needs a timer to end between two lines of one job. Line 24 of the promise check shows it if it comes back. The cause is
therefore not confirmed.

**Cost.** None.
