# A confirmed deletion on a restored server was undone by an earlier undeletion

**How it showed.** A server was restored to when a room was deleted. Only a replica that was out of reach knew that this had been undone. A second deletion got 200, and the room came back with that replica.

**Found by.** A model that tested the replicas.

**Cause.** A room that the old disk had as deleted got no new row.

**Fix.** `delete-room` gets 503 until the replicas are heard or given up. After that it also [ends the older marks that come back later](a-returning-replica-deleted-a-restored-room.md).

**Test.** The scenario `repeated-deletion-outranks-a-lost-undeletion`, and the sequences of `store/tests/deleting.rs`.

**Cost.** A deletion beside a silent replica takes `accept-loss` first, if the server has been restarted.
