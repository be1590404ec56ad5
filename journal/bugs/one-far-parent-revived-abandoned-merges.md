# One far parent had thousands of abandoned merges worked out

**How it showed.** A hostile member left 2,200 merges waiting, went away, and later brought only their parent.

**Found by.** A review of [checks that had given way](../checks-that-had-given-way.md).

**Cause.** That one delivery made its sender count as present for all that it had ever left.

**Fix.** A sender counts as present only for the events that it has offered since it was last gone.

**Test.** The scenario `abandoned-merges-are-dropped-if-their-deliverer-brings-the-far-parent`.

**Cost.** An honest server's unacknowledged far merges are fetched again if it pauses for 8 seconds before their parent.
