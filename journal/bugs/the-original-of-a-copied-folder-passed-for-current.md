# After a folder was copied to a new disk, the original still passed for current

**How it showed.** A start on the original denied a ban that the copy had acknowledged, without a loss. The same held if a backup had been restored on the new disk.

**Found by.** A model that tested the operator's tools.

**Cause.** The copy took in the original's notes and left them as they were. It knew only their name, so on default settings it did not even find them.

**Fix.** `server.db` has the whole path of its last notes. Once the copy listens and has no loss to catch up with, or any of its rooms serves, it raises the age in those notes, unless a server is running on their folder. It also names its own notes there, from which the original gets the later lists of residents. The age alone is enough if the new disk is not mounted.
16bdcdfd has stored only a hash of the path, so a copy that is upgraded cannot find those notes. It leaves a link to its own under that hash, in the user's state folder, where the original looks at its start.

**What else was weighed.** Doing that when the folder is opened would let one mistaken start on an old copy outdate the right folder. A link from the old notes to the new would make twins share them.

**Test.** The scenarios `folder-from-before-a-copy-is-old`, `original-of-a-copy-is-old-on-default-settings`, `original-of-a-restored-backup-is-old`, `original-is-old-once-a-restored-backup-has-acknowledged` and `original-of-a-copy-is-old-if-the-copy-is-upgraded`.

**Cost.** Trying out a copy under the same name while the server is stopped makes its next start a known loss. Notes that the copy cannot reach, as on another machine, stay as they are.
