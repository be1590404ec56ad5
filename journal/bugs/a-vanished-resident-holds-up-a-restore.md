# A resident that has vanished holds up a restore

**How it shows.** A newcomer became a resident, and went for good. A server without replicas was then restored from a backup, and waited for `accept-loss`, although the third resident had every event.

**Found by.** The promise check, whose operator had to accept such losses.

**Cause.** After a loss that no replica makes good, every known resident must hand over. The silent one may hold the only copy of an event, or [the ban that another hides](../catching-up.md#after-a-known-loss).

**Why it is open.** Going on after some time would lose that event or that ban. If the `age_notes` are lost too, nothing tells that run from this one.

A model that reviewed the claim found that it proves less where the notes are intact. They have a count and a sum of the room's events, which cannot show that a room that has grown since holds them all.
If each commit also noted its forward extremities, holding those and their ancestors would show that no resolved event is missing, whoever is silent. Waiting events and erased content would need more. That changes what each commit stores, and was not built.

**Test.** The scenario `vanished-resident-holds-up-no-restore` is expected to fail.
