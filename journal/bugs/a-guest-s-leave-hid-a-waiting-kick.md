# Another user's leave made a resident forget its waiting kick

**How it showed.** A Matrix server refused a gap, and then sent its guest's leave and the kick of our user. The resident said `caught_up: true`, and acknowledged that user's messages.

**Found by.** A tester of [the fix](a-synapse-that-left-stopped-a-resident.md) that caused it.

**Cause.** The kick was not noted, since the refusal already was. The leave then ended the refusal.

**Fix.** The kick takes the refusal's place.

**Test.** `matrix_servers::a_kick_behind_a_gap_outlasts_the_refusal_that_came_before_it`.

**Cost.** None. If the kick stays inside the gap, [it is still missed](a-kick-behind-a-gap-went-unnoticed.md#still-open).
