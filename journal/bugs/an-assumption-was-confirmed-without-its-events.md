# An assumption was confirmed without copies of its events

**How it showed.** A state was assumed `from` another server, which also gave an event of it. After a refill the assumption was `incomplete`, and the room back before its gap.

**Found by.** A model that tested the replicas.

**Cause.** Only the IDs were copied. The events had become outliers, which no sync handed over.

**Fix.** The answer waits until the replicas have saved the outliers, the waiting events and those that the assumptions are about. A retry does so again. A refill [takes outliers too](a-refill-lost-the-events-between-two-gaps.md).

**Test.** The scenario `assumption-comes-back-with-its-events`.

**Cost.** With replicas, each assumption by hand sends them the room's checked outliers.
