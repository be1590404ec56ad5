# A server that lost its folder and its notes denied a room that it had made without its replica

**How it showed.** It had dropped the replica, made a room, lost the machine, and named the replica again. The room got 404.

**Found by.** A model that listed what the documents admit.

**Cause.** Only the notes say whether a disk has run without its replicas. Without them it was assumed that it had not.

**Fix.** A loss records that the notes had not seen the lost disk. Until it is accepted, the local API gives 503 for a room that the server neither holds nor has deleted. The server is ready all the same, and other servers get their 404.
At first a client was still told that it is not in such a room. It now gets 503 for any room in which it is not known, whether or not that is held, so that it learns nothing of others' rooms. The refusal of a join stands.

**What else was weighed.** Treating it as a loss of the records would stop clients and new rooms after every replaced machine, and log everybody out.

**Test.** The scenarios `replica-that-comes-back-with-a-loss-hides-no-room` and `client-is-told-that-a-room-may-be-lost`.

**Cost.** After a replaced machine, a mistyped room ID gets 503 until `accept-loss`.

## `/sync` gave a leave meanwhile

**Cause.** The first answer after a lost stream took back each room that the client's token named and the server lacked. It was the only chance, since the next token named those no more.
For the same reason, a room that was in doubt at that moment was never taken back.

**Fix.** The next tokens go on naming such a room. It is `unavailable` while the loss is listed, and gets its stand-in leave afterwards.

**Test.** The scenario `sync-takes-back-no-room-before-its-loss-is-accepted`.

**Cost.** After a replaced machine, the leave of a room that was deleted meanwhile also waits for `accept-loss`.

## What remains

Nothing can name that room to a client without a token. Take two runs in which the machine is replaced. In one the server never ran without its replica, and in the other it did and made a room.
The new disk, the replica and the request are the same in both, so the only answer that is right in both is a refusal.

A first `/sync` and `joined_rooms` used to leave the room out. They now get 503 until `accept-loss`, and so do the local API's list of a user's rooms and its first stream. That keeps new clients out after every replaced machine,
until the operator has run that command. The test is `first-sync-leaves-out-no-room-that-may-be-lost`.
