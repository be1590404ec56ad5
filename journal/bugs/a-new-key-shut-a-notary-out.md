# A new key and an older backup shut a notary out of its own room

**How it showed.** The key's folder could not be written, and the key was replaced without `--replacing`. After the restore of an earlier backup, the room's only notary could send nothing.

**Found by.** The outside checks of `9ed6d44`.

**Cause.** The new key's appointment then went only into the data folder.

**Fix.** The server does not start on such a key, and prints the command that makes one which carries its appointment. That command takes the succession key, so it works without the old signing key.

**Test.** `succession::a_new_key_in_a_read_only_folder_is_refused_until_it_carries_its_appointment`.

**Cost.** A key in a read-only folder can no longer simply be replaced.
