# A damaged or outdated signing key overwrote the sound copy in the notes

**How it showed.** After damage the server made a new key, and wrote it over the copy. A folder from before a change of key made it run with the retired key, and destroyed the new one.

**Found by.** A model that tested the latest fixes. The old folder was found by looking for the same mistake.

**Cause.** The copy was read only if the folder had neither the key nor its succession key.

**Fix.** A start also takes the copy if the key is damaged, and if the key is the one that this folder last ran with and has appointed the noted one. The damaged file is kept.

**Test.** The scenarios `damaged-key-does-not-destroy-its-sound-copy`, `old-folder-brings-no-retired-key-back` and `snapshot-destroys-no-newer-signing-key`.

**Cost.** None.
