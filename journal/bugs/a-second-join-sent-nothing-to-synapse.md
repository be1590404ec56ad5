# After a join was forgotten and made again, nothing was sent to Synapse until a restart

**How it showed.** The server acknowledged sends and said `caught_up: true`. Synapse got none of them.

**Found by.** A model that tested rooms shared with Synapse.

**Cause.** The list of senders kept the name of a task that had ended with the deleted room.

**Fix.** An entry counts only while its task lives.

**Test.** The scenario `second-join-sends-to-synapse` in `tools/known-issues`.

**Cost.** None.
