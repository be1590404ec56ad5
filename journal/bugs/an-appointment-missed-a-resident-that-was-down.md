# A resident that was down during `keys appoint` never learnt of the new notary

**How it showed.** Once the first notary had gone, nobody could join through it.

**Found by.** A model that tested the operator's tools.

**Cause.** An appointment was sent once, and the error was dropped.

**Fix.** A room's heads carry a digest of the appointed keys, as does an idle room's tag. A sync that finds another digest exchanges the appointments, at the expense of the server that has named it.

**Test.** The scenario `appointment-reaches-a-resident-that-was-down`.

**Cost.** An optional field between servers. An idle room with appointments is loaded more often beside an earlier version, whose tag differs.
