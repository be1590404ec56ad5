# While a room was loading, the server named too few of the replicas that it was waiting for

**How it showed.** About once in 400 runs on a busy machine, `rebuilding::an_empty_disk_waits_for_the_peer_that_has_the_only_copy` read one name in `awaited_peers` of `/ready`, and 2 in the metric just afterwards.

**Found by.** Somebody who made or tested the fixes after `9ed6d44`. Who it was is not recorded.

**Cause.** The list joins the replicas that have yet to list their rooms with those that have yet to hand over a room. A room learns what it waits for only once it has loaded, and until then it named nobody. So a replica that listed its rooms faster than one of them loaded left the list, and then came back. Readiness itself was right.

**Fix.** Until its sync has begun, a room that is behind names every replica.

**Test.** `catching_up::a_room_that_is_still_loading_names_every_replica_as_awaited`, in which the loading never ends.

**Cost.** None.
