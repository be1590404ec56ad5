# A backup took a fifth descriptor for each loaded room, and kept it

**How it showed.** With a limit of 1,024 and 185 loaded rooms, the backup was cut off, and the server could accept no connection.

**Found by.** A model that tested the operator's tools.

**Cause.** Four were counted for each room.

**Fix.** Six are counted. Counting five failed, since SQLite also keeps the descriptor of the connection that checks the copy.

**What else was weighed.** Closing the file after the copy would drop SQLite's locks on it.

**Test.** The scenario `backup-leaves-the-descriptors-free`.

**Cost.** A third fewer rooms can be loaded at once under the same limit. The unit's limit is doubled.
