# `explain` did not notice a database's wrong state

**How it showed.** Synapse had an old topic. `explain` named the new one, and exited with 0.

**Found by.** A model that tested the offline commands.

**Cause.** It compared its answer with what the same process had just computed.

**Fix.** It also asks what the audit would find at that place.

**Test.** The scenario `explain-notices-another-stored-state`.

**Cost.** On a database, each `explain` compares all stored states.
