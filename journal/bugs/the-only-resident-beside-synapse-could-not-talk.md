# A server that asked to be a member of a room of Synapses could never send

**How it showed.** Its witnesses did not hold the room, so it became the only resident. Every send got 429, although the event reached Synapse.

**Found by.** A model that tested members. [An earlier fix](an-unproven-join-forgot-that-it-was-meant-as-a-member.md) had caused it.

**Cause.** Such a server needs a second disk unless every other server says that it has no copy. Synapse's answer was not recognised, a dead Synapse gives none, and no more than 16 servers were asked.

**Fix.** Servers that are taken to speak only Matrix are neither counted nor asked, unless they have been known as residents. Of the others, Synapse's 404 counts as it does in a join.

**Test.** The scenario `only-resident-beside-synapses-can-send`.

**Cost.** Such an event has one disk until Synapse has it, as on any resident without replicas. That also holds if the room's only other resident has been down ever since the join, and is no witness.
