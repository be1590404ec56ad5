# With the module, a contact could blank our own join, and the join was called verified

**How it showed.** The contact stripped the content of the join that it gives back in its answer to `send_join`. Synapse
stored that copy, without the user's name and avatar, and the log said that the join was verified.

**Found by.** Somebody who made or tested the fixes after `9ed6d44`. Who it was is not recorded.

**Cause.** Synapse takes the contact's copy of the join, for the sake of a restricted room's second signature, and compares
only its ID. The module checked the state's events, and not the join.

**Fix.** In mode `on`, Synapse is given our own copy, with the authorising server's signatures from the contact's. It
checks those as before. The join is among the events that must be stored whole before anything is called verified.

**Test.** `python/roomstate-synapse/tests/test_joins.py`: `test_our_own_join_is_stored_as_we_made_it`,
`test_it_keeps_the_signature_that_a_restricted_room_needs` and `test_a_blank_join_is_not_called_verified_in_shadow_mode`.

**Cost.** None.
