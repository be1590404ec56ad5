# The module said "verified" before it had checked the members

**How it showed.** The log and `joins_total` said so while Synapse had a banned user as joined.

**Found by.** A model that tested the Synapse module.

**Cause.** Both were written at step 2. Step 3 logged no success, and kept its outcome only in memory.

**Fix.** One function calls a join verified, once the room is whole. It gives the worst outcome of all states that were checked, which is saved with the proof.

**Test.** The scenario `verified-comes-after-the-members`. The module's tests now demand that a join is called no better than its whole state.

**Cost.** `joins_total` counts a join later.
