# A name that was delegated to an honest server spent that server's shares

**How it showed.** In the client, a name that a server had only called counted against the same address as the servers whose requests came from there. Anybody can delegate a name to
another's server. Its gossip and its merges then took that server's place in line, its room for waiting merges and its budget for gossip.

**Found by.** Somebody who made or tested the fixes after `9ed6d44`. Who it was is not recorded.

**Cause.** [The address at which a name was met](fetched-merges-held-back-a-ban.md) was the last one that a request came from or a connection went to.

**Fix.** A call no longer replaces the address of a signed request, and names that were only called have accounts apart from those that ask.

**Test.** `a_name_that_only_leads_to_an_address_does_not_count_against_those_that_ask_from_it` in `crates/federation/tests/wire.rs`.

**Cost.** An address has two places in line, one for each kind of name. An honest server that has asked us nothing since our start shares with the names that are
delegated to it, until it does.
