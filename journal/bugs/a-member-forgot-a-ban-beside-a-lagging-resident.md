# A member forgot a ban and said `caught_up`, after three minutes beside a lagging resident

**How it showed.** A member on the room's notaries had shown a ban. A partition left it with a resident that lacked the ban, from which it recomputed the room. Two
minutes later it gave the banned user as joined.

**Found by.** A model that tested the full room through long partitions.

**Cause.** A timer withdrew the join as `lost`, which ended the membership like a refuted one. The room then took over without any of the member's heads.

**Fix.** A lost membership is an ending of its own, which keeps its heads and its erasures. It answers 503, and the room takes over only once it has the member's bans. A
removed member's room needs those or the removal.

**Test.** The scenario `member-keeps-a-ban-and-its-join-beside-a-lagging-resident` in `tools/known-issues`. `member::handover` has the table.

**Cost.** If liars have invented a ban, or its holders are gone for good, the room gets 503 until a user joins again.

**Rejected.** Without the timer, a notary and a feeder that invent heads could keep a member on a false state for ever.
