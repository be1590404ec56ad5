# A steady supply of large merges held back a ban if it was fetched and not pushed

**How it showed.** Twelve names at one address had each of two residents fetch other merges, with parents 10,000 to 32,000 entries back. A ban that one resident
made after a minute had not reached the other 80 s later.

**Found by.** Somebody who made or tested the fixes after `9ed6d44`. Who it was is not recorded.

**Cause.** A server that we fetch from had a place in line for each name. Such merges are not ancient, so each resident built on them faster than the other
could follow.

**Fix.** A server remembers the address at which it has met each name, and places in line and waiting work go by that. Each large merge also counts against its
origin's address, or its deliverer's if the origin was never met. Past a twentieth of the time that address's merges are held back like ancient ones, until the
debt is paid. In the same attack the ban took a second. One thing cannot be had: that residents hold the same events within a fixed time after several addresses
have done this for long. A resident sees some addresses that each offer merges without end. In one run the first is the honest resident, and in another run the
second, and nothing that it sees differs. So in some run the honest one gets no more turns than each hostile one, and that resident takes in new merges faster
than we catch up with them. A limit on each origin's merges does not help, since a resident must take what an honest one relays, and a second hostile name
relays just like it. `residents-converge-after-merges-from-many-addresses` in `tools/known-issues` shows it.

**Test.** `exhausting::nobody_builds_on_a_steady_supply_of_large_merges`, and `a_maker_s_merges_are_built_on_for_a_twentieth_of_the_time_after_a_burst` in
`crates/protocol/src/merges.rs`.

**Cost.** Honest servers at one address share a place in line. If one address makes more than three seconds of large merges at once, its further ones and what
is built on them stay unmerged for ten minutes or more. They are part of the current state meanwhile, and their restrictions are obeyed.
