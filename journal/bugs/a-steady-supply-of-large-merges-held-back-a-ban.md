# A steady supply of large merges that were not quite ancient held back a ban

**How it showed.** It was found by attacking [the fix for ancient merges](ancient-merges-held-back-bans-and-joins.md). Four addresses kept
giving each of two residents merges with parents 20,000 to 30,000 entries back. A ban that one resident made after 45 s took 70 s to reach
the other.

**Found by.** Somebody who made or tested the fixes after `9ed6d44`. Who it was is not recorded.

**Cause.** Such merges look like those of a heal, so honest servers build on them. Each address had as good a place in line as the other
resident. So each resident took in four new merges for every one that it caught up with.

**Fix.** While merges of servers that we fetch from are waiting, all pushed ones together get one turn in four. Among themselves they take
turns by address as before. In the same attack the ban took a second.

**Test.** `all_addresses_that_push_merges_get_a_quarter_of_the_turns_beside_a_server_that_we_fetch_from` in `crates/protocol/src/merges.rs`.

**Cost.** During a heal, a large merge that a Synapse has pushed waits for up to three of other residents. Hostile servers that have their
merges fetched from them were [another bug](fetched-merges-held-back-a-ban.md).
