# `audit` blamed sound databases after power levels were redacted

**How it showed.** Two Synapses agreed, and each was told to restore its tables.

**Found by.** A model that tested the offline commands.

**Cause.** Synapse judges by the redacted form at once, and prunes the row a week later. The audit doubted only pruned rows.

**Fix.** An event with an obeyed redaction counts as pruned, so the room is `incomplete`.

**Test.** The scenario `audit-blames-no-sound-synapse`.

**Cost.** None.
