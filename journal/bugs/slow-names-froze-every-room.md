# A stranger froze every room by having slow host names looked up

**How it showed.** 214 KiB of unsigned key queries named 10,000 hosts whose lookups took three seconds. A message in a private room then got
no answer in a minute, while `/ready` said 200.

**Found by.** The outside checks of `9ed6d44`.

**Cause.** The system's `getaddrinfo` ran on the runtime's 256 blocking threads, on which the rooms work too. A key fetch that gave way to a
newer one left its attempt to connect behind, so the limit on fetches bounded nothing.

**Fix.** Host names are looked up by the resolver that already did SRV records, which takes no thread and stops when it is dropped. An
attempt to connect ends once nobody waits for it and the pool, which has 128 slots, has forgotten it.

**Test.** `looking_up_a_name_takes_no_blocking_thread` and `attempts_to_connect_that_nobody_waits_for_do_not_pile_up` in
`crates/federation/tests/limits.rs`.

**Cost.** Other servers' names are looked up in `/etc/hosts` and by the name servers of `/etc/resolv.conf` alone. Other sources in
`nsswitch.conf`, such as mDNS, no longer count.
