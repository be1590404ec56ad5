# After one failed write in `age_notes`, an old folder passed for the present

**How it showed.** The server went on. A snapshot that was put back was then ready without a loss, and showed a banned user as joined.

**Found by.** A model that tested the replicas.

**Cause.** A note that had failed once was dropped until its file was opened again.

**Fix.** A failed note stops the server, as any failed write does. So does that of a room's residents. It still runs without notes if their place is missing or forbidden.

**Test.** The scenario `failed-note-hides-no-old-folder`, and `commit_count::tests::a_note_counts_only_once_it_is_synced`.

**Cost.** A full or failing disk under `age_notes` now stops the server.
