# With the module, an honest join of a busy room stayed partial for ever

**How it showed.** One member's server had vanished, and Synapse pulled the join's parent while it fetched the members.
The module called every server a liar, and Synapse gave up.

**Found by.** The outside checks of `9ed6d44`.

**Cause.** The witnesses were asked through Synapse's own code, which asks nobody about a parent in its timeline. So the
module gave up in that case. A lost key made the state fail the hash.

**Fix.** The module asks the witnesses itself, for `/state` at the join. It checks the hash on the events as they were
sent, so a lost key cannot fail it, and makes the join's context from those that Synapse could store. The parent's
stored state plays no part. A server is counted as a liar only if nothing else explains its answer.

**Test.** `python/roomstate-synapse/tests/test_joins.py`:
`test_a_lost_key_is_no_lie_even_if_the_parent_has_been_pulled_meanwhile` and
`test_a_false_state_at_a_pulled_parent_is_not_taken`.

**Cost.** A witness sends the state's events, where it sent their IDs.
