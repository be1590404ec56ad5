# We acknowledged our own user's event that no Synapse can store, and the next ones went with it

**How it showed.** A message of 65,531 bytes was acknowledged. Synapse answered 200, failed on it, and lost the events
after it too. A redaction whose `redacts` was a list did the same.

**Found by.** The outside checks of `9ed6d44`.

**Cause.** Synapse counts its own `unsigned` towards an event's size, and writes `redacts` into a column of text.

**Fix.** Residents, members and newcomers build their own events by one function that refuses both, with 1 KiB to spare. It
also refuses what else Synapse writes into columns unchecked: NUL in a type or state key, labels that are no distinct
strings, and relations that PostgreSQL cannot hold or index. What we accept from others is unchanged.

**Test.** `crates/cli/tests/serve/matrix_servers.rs`: `an_event_that_synapse_could_not_store_is_not_made`.

**Cost.** Our users' events may be about 900 bytes smaller than before.
