# The record of a new join went with the joiner's disk

**How it showed.** Three replicas had deleted a room. One joined it again while the third was cut off, and then lost its disk. The third went on refusing the room.

**Found by.** A model that tested the replicas.

**Cause.** The replicas kept the rows of `rejoins`, but it was not among the tables that a refilled server takes back.

**What failed.** Adding it there was not enough. The third replica had asked for the refilled server's rows before those came back, and from then on asked only for higher versions.
So no row that was handed back, in any table, reached a replica that lacked it, until one of the two restarted.

**Fix.** The table is taken back, and a server that has been handed back a row of its own has its replicas take all its rows again.

**Test.** The scenario `join-ends-a-replica-s-refusal-after-the-joiner-s-lost-disk`.

**Cost.** Each replica reads the rows once more after a refill.
