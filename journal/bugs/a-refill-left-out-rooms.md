# A refilled server that could not hold every room was ready, and denied acknowledged events

**How it showed.** A server came back with an empty disk and a `limits.rooms` below its replica's number of rooms. `/ready` gave 200, and an acknowledged event 404.

**Found by.** The outside checks of `9ed6d44`.

**Cause.** A room that could not be added was only logged, and the replica's list still counted as taken.

**Fix.** No limit keeps out a replica's rooms, and a failure to add one leaves its list untaken.

**Test.** `catching_up::no_limit_on_rooms_keeps_a_refilled_server_from_what_it_acknowledged`.

**Cost.** A server can hold more rooms than `limits.rooms`.
