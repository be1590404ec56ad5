# On an unknown Synapse, `unverifiable: refuse` let every join in

**How it showed.** With another release's number, the module logged an error and installed nothing. Synapse started, and
nothing checked its joins.

**Found by.** The outside checks of `9ed6d44`.

**Cause.** Standing aside is right for the resolver, and was done for the joins too.

**Fix.** With `mode: on` and `unverifiable: refuse`, the module raises a configuration error, so that Synapse does not
start.

**Test.** `python/roomstate-synapse/tests/test_module.py`: `test_it_does_not_start_where_it_could_not_refuse_a_join`.

**Cost.** Such a Synapse stays down after an upgrade, until its operator changes `also_on_synapse` or `unverifiable`.
