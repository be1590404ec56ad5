# After damage to a room's file, nothing was sent to Synapse any more

**How it showed.** One bit flipped in the list of followers, and the operator accepted the loss. New events got 200 and reached nobody.

**Found by.** A model that tested upkeep and damage.

**Cause.** Nothing looked for the followers again after a repair.

**Fix.** A room whose file has lost something greets its servers, as after an import.

**Test.** The scenario `damaged-room-is-still-sent-to-synapse` in `tools/known-issues`.

**Cost.** One empty transaction to each joined server that is not known.
