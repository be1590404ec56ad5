# A Synapse whose kick was undone by a merge was sent nothing more

**How it showed.** Our next state event reached only the other Synapse, so the states differed.

**Found by.** A model that tested rooms shared with Synapse.

**Cause.** A follower was forgotten once it was out of the room, and only its own events brought it back.

**Fix.** The last 256 former followers are kept with their places, and looked at again when the room changes.

**Test.** The scenario `synapse-is-sent-to-again-after-its-kick-has-failed` in `tools/known-issues`.

**Cost.** A small job every two seconds in a busy room.
