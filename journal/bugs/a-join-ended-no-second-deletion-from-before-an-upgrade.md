# A join never ended a replica's second deletion from before an upgrade

**How it showed.** After two rounds of joining and deleting under `16bdcdfd`, an upgrade and a new join, every send got 429.

**Found by.** A model that tested the operator's tools.

**Cause.** The joiner named the version of the first mark's ending, and the replica compared that of its last ending. The earlier program does not renew the first.

**Fix.** Both take the last ending.

**Test.** The scenario `join-ends-a-second-deletion-of-the-earlier-version`.

**Cost.** A pass over the replicas' rows when a room is joined that one of them has deleted.
