# Any user of a Synapse could cut that whole Synapse off

**How it showed.** A user who shared no room sent one to-device message nested 300 deep, or 90 of 50 KB. Synapse put
them into every transaction, we answered 400 or 413, and none of its events arrived.

**Found by.** The outside checks of `9ed6d44`.

**Cause.** A request's signature was checked on its canonical form, which has a limit on nesting. Bodies ended at 4 MiB.

**Fix.** `send` takes 12.5 MiB, as Synapse does. A body that is too deep to be made canonical is checked as it stands,
which is how Synapse has signed it. So depth costs no sorting. Each event keeps its own limits.

**Test.** `crates/cli/tests/serve/matrix_servers.rs`: `no_edu_that_synapse_passes_on_voids_a_transaction`.

**Cost.** One transaction can take three times as much memory and time. The limits for each address and for all bodies
together are as they were.
