# The record of a new join goes with the joiner's disk

**How it shows.** Three replicas have deleted a room. One joins it again while the third is cut off, and then loses its disk. The third goes on refusing the room.

**Found by.** A model that tested the replicas.

**Cause.** By reading, `rejoins` is not among the tables that a refilled server takes back.

**Fix.** None has been tried. Adding it to `copied::TABLES` should do.

**Test.** The scenario `join-ends-a-replica-s-refusal-after-the-joiner-s-lost-disk`, which is expected to fail.
