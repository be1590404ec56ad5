# Accepting one room's loss gave up the replicas for all rooms

**How it showed.** A server started with one room's file lost, while its replicas were down. They had a ban in another room. After `accept-loss --room`, that other room gave the banned user as joined, with `caught_up: true`.

**Found by.** A tester of the operator's tools.

**Cause.** Replicas are given up for the whole server, and that was done whenever the last outstanding loss was accepted.

**Fix.** Only `accept-loss` without a room gives up replicas.

**Test.** `accepting_the_loss_of_one_room_gives_up_no_replica` in `cli/tests/serve/restoring.rs`.

**Cost.** While a replica is silent, the accepted room waits for it too, until a plain `accept-loss`.
