# After a move, the old folder still passed for the present

**How it showed.** One start on the old folder denied an acknowledged ban, without a loss. And if a backup from before the move was restored, a banned server ended the wait, since the old path's list of residents won.

**Found by.** A model that tested the operator's tools.

**Cause.** The notes go with a path, and an import begins all counts anew.

**Fix.** The first start after an import looks for the notes of a stopped folder of that name which had one of its rooms. It raises that folder's age, and counts on from there.
At first it looked only beside its own notes, and so found nothing on default settings. Such a server now leaves a link to its notes in the user's state folder. The notes themselves stay beside the data, so that they go with it. A link counts only between folders with one signing key: at first a second import of a room under the same name made an unrelated server old, as `second-import-of-a-room-outdates-no-other-server` shows.

**Test.** The scenarios `folder-from-before-a-move-is-old`, `folder-from-before-a-move-is-old-on-default-settings` and `banned-server-ends-no-loss-after-a-move`.

**Cost.** Going back after a move takes `accept-loss`. Both folders must have their notes in one place, or the old one must have run on default settings, under this version and as the same user, and the new one must hold its key at its first start. A folder that is copied as files [was another bug](the-original-of-a-copied-folder-passed-for-current.md).
