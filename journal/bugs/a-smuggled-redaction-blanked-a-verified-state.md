# With the module, a contact could smuggle in a redaction that blanked a verified state

**How it showed.** A former moderator's backdated redaction of the room's encryption, which the room had never obeyed,
reached Synapse during a join. The encryption then read `{}`, and the state was called verified. Once redactions among the
auth events of `state_ids` were left out, three ways remained. With a state key, the redaction could be an auth event of a
false member in the answer to `send_join`, or of the join's template. And it could be the join's parent.

**Found by.** Somebody who made or tested the fixes after `9ed6d44`. Who it was is not recorded.

**Cause.** Synapse obeys any stored redaction that passes the rules against its own auth events. It applies it when the
target is read, and the module looked only at the target's row, which stays whole for a week.

**Fix.** No step of a join stores a redaction, unless it is itself an entry of the proven state. An event whose redaction
Synapse obeys counts as blank, so the state is verified only if the witnesses have it blank too. A redaction that is
sent to Synapse in a transaction, or that it fetches later, is still Synapse's to judge, as without the module.

**Test.** `python/roomstate-synapse/tests/test_joins.py`: `test_a_redaction_that_a_false_member_cites_is_not_stored`,
`test_nor_is_one_that_the_template_cites`, `test_nor_is_one_that_the_contact_has_made_the_parent_of_the_join` and
`test_a_redaction_that_synapse_obeys_counts_only_if_the_witnesses_do`.

**Cost.** If the join's parent is a redaction, the members come from the witnesses, and a target that Synapse holds
from an earlier stay keeps its content until Synapse fetches that history. A true redaction that reaches Synapse
before it reaches the witnesses can have a state counted as `incomplete`.
