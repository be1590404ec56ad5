# After a restore on default settings, nobody could speak or join in a room whose only notary the server was

**How it showed.** The server made a new key, which no notary of its rooms had appointed.

**Found by.** A model that listed what the documents admit.

**Cause.** The signing key and its succession key lay in the data folder, and a backup has no secrets.

**Fix.** The [notes beside the folder](default-settings-missed-a-folder-that-was-put-back.md) have a copy of both, and a folder that has neither gets them back.

**What else was weighed.** Moving the key would break the folders and programs that expect it there. Copying only the succession key cures this bug too, but one start without the volume would then retire the true key for good, which the scenario `replica-recovers-from-a-start-without-its-disk` shows.

**Test.** The scenario `restore-on-default-settings-gives-a-room-that-works`.

**Cost.** Those notes hold a secret. A lost machine still needs a backup of the key.
