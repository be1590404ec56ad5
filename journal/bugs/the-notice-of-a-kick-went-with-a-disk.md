# The notice of a kick went with a replica's disk

**How it showed.** An invite was taken back while the invited Matrix server was down. The inviter lost its disk and refilled, and that server was never told.

**Found by.** A model that read the code suspected it, and another reproduced it.

**Cause.** The table was not copied, since a roomstate server asks by itself whether an invite has ended. No other does.

**Fix.** It is copied before the kick is acknowledged. A member's acknowledgement rests on its witnesses, so it waits for the copy but does not fail without it.

We also suspected that declines from before their table was copied would stay on one disk. They do not: each start gives such rows a version, and the replicas take them. That was run once, with the programs of `8a4cca6b`.

**Test.** The scenario `notice-of-a-kick-outlasts-a-lost-disk`.

**Cost.** One more round to the replicas for such a kick.
