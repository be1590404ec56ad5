# An unforced deletion destroyed the ban of the last other resident

**How it showed.** That resident was down when its last user was banned. The deletion got 200, and the ban and a message were gone everywhere.

**Found by.** A model that tested the latest fixes.

**Cause.** A resident without a joined user was owed nothing.

**Fix.** If no resident holds the room, the former ones are owed all that leads to the ends of their joins.

**Test.** The scenario `deletion-destroys-no-undelivered-ban`.

**Cost.** If such a server never answers, the deletion needs `--force`.
