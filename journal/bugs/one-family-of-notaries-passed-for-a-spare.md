# A member took three notaries of one family for a spare

**How it showed.** A room's only notary had appointed two more. The one other resident died, and the member's user got 503 for about 35 seconds, with all three notaries up.

**Found by.** The documents listed it.

**Cause.** A member recomputes the room beforehand if it cannot spare a server. It counted notaries, but a feeder and a second holder must be outside the family of the one that signs.

**Fix.** `NotaryFamilies::can_spare_any` tries the failure of each server.

**Test.** `keys::families` in `protocol`, and the scenario `member-of-one-family-of-notaries-can-spare-any-server`.

**Cost.** Such a member becomes a resident in the background, unless it knows two other residents.
