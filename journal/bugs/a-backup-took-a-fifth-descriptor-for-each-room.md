# A backup took a fifth descriptor for each loaded room, and kept it

**How it showed.** With a limit of 1,024 and 185 loaded rooms, the backup was cut off, and the server could accept no connection.

**Found by.** A model that tested the operator's tools.

**Cause.** Closing any descriptor of a file drops SQLite's locks on it. So the one that read the file stayed open, and SQLite kept that of the check too. Four are counted for each room.

**Fix.** Once a room is copied and checked, its database is closed with all its descriptors, and opened again.

**What else was weighed.** Counting five failed, since there were six. Counting six failed the scenario too, and let a third fewer rooms be loaded.

**Test.** The scenario `backup-leaves-the-descriptors-free`, and `database::tests::a_thawed_file_goes_on_with_durable_commits`.

**Cost.** A checkpoint and an fsync for each room of a backup. A room at which a backup is cut off keeps its two until the next.
