# A contact could drop any ban from a state that the module called verified

**How it showed.** The contact gave all members with `send_join`, and left the banned user's join out of the auth chain.
Synapse stored no ban, while its state named that ID.

**Found by.** The outside checks of `9ed6d44`.

**Cause.** The module checked what had survived the check of signatures. Synapse later drops every event whose auth
chain is incomplete, without an error.

**Fix.** The whole auth chain of the proven state must be in hand before Synapse stores anything, and the witnesses
supply what is not. Afterwards the database must have every event, not rejected. Otherwise the join is counted as
`incomplete`.

**Test.** `python/roomstate-synapse/tests/test_joins.py`: `test_a_ban_is_kept_although_its_auth_event_is_left_out` and
`test_a_ban_is_kept_although_its_signature_is_spoilt`.

**Cost.** With `unverifiable: refuse`, a whole answer with an event under a lost key used to be refused. It is now taken
as `incomplete` once `threshold` witnesses have no better copy, as a partial answer always was.
