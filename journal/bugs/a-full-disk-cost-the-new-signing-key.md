# A full disk of the notes cost the new signing key

**How it showed.** The data folder was a volume of its own, and the disk around it was full when the key was changed. A later restore deleted the only copy of the new key, and the server took the retired one from its notes.

**Found by.** A model that tested the operator's tools.

**Cause.** A failure to copy the key to the notes was only logged.

**Fix.** A failing disk there ends the start with 1, as it does for every other note.

**Test.** The scenario `full-disk-of-the-notes-costs-no-signing-key`.

**Cost.** The start waits for room on that disk. Notes that the server may not write still cause only a warning.
