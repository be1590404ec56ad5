# The replica of a server whose join had lost said that it had caught up

**How it showed.** A server joined through a banned contact while the room was closed, and withdrew its join. Its replica went on showing the user as joined, with `caught_up: true`.

**Found by.** Somebody who made or tested the fixes after `9ed6d44`. Who it was is not recorded.

**Cause.** Only the server that has made a join [asks about it](a-join-that-no-server-of-the-room-took-stood.md). Its replica expects to be refused, having no user in the room.

**Fix.** A server tells its replicas in `heads` that its join is denied, and they say `caught_up: false` until it says otherwise.

**Test.** `lost_joins::the_replica_of_a_server_whose_join_is_denied_is_in_doubt_for_as_long`.

**Cost.** One optional field in `heads`. Whoever can have a join withdrawn puts the replicas in doubt too.
