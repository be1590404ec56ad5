# A server believed its own retired key

**How it showed.** After a change of key, a request in its own name under the old one read its private rooms, and a new event under it was taken.

**Found by.** A model that tested the operator's tools.

**Cause.** Its own retirements were only published. The checks looked for retirements among fetched documents.

**Fix.** One function says whether a key is retired, from both.

**Test.** The scenarios `own-retired-key-reads-nothing` and `own-retired-key-pushes-no-event`.

**Cost.** None.
