# A refill deleted a room again whose deletion had been undone

**How it showed.** Of three replicas, one had missed the undoing of a deletion. The server that had undone it lost its disk, became ready, and often denied the room and the messages that it had acknowledged since.

**Found by.** A tester of the operator's tools.

**Cause.** Each replica's rows were stored and then put into effect, side by side. The undoing could be stored and take effect between the two steps of the older deletion, which then found no row and wrote a new one.

**Fix.** A page with rows of our own is stored and takes effect under one lock for all replicas. Pages that have only the others' rows do not wait for it, so neither do their acknowledgements.

**Test.** `handing_back::a_replica_s_older_deletion_does_not_outlast_its_undoing`.

**Cost.** A refill takes back its rows from one replica at a time.
