# A snapshot from amid a change of key destroyed a later key

**How it showed.** The snapshot was taken after the key's file was replaced, and before the restart. Restored after another change, it overwrote the newest key in the notes.

**Found by.** A model that tested the operator's tools.

**Cause.** The folder's key counted as outdated only if the folder had last run with it.

**Fix.** It is outdated if it has appointed the noted key, unless the folder has run with that.

**Test.** The scenario `snapshot-from-amid-a-change-of-key-destroys-no-newer-key`.

**Cost.** None.
