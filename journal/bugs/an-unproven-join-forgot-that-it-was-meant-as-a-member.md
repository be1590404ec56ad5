# A join through Synapse forgot that it was meant to make a member

**How it showed.** A server asked for `until: verified` while its witness was down, and became a resident. It then acknowledged a message while no other server was up, and lost that with its disk.

**Found by.** A model that tested members.

**Cause.** The goal of a join through a server that speaks only Matrix was set from the request only if witnesses had proven that join. Otherwise it was that of a resident by choice.

**Fix.** The goal always comes from the request and the earlier join.

**Test.** The scenario `member-that-joins-through-synapse-keeps-its-second-disk`.

**Cost.** Such a server's sends need another resident, as long as one holds the room. An unproven join does not know the room's size, so without `until` it still makes a resident by choice.
