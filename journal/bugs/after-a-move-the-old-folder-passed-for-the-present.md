# After a move, the old folder still passed for the present

**How it showed.** One start on the old folder denied an acknowledged ban, without a loss. And if a backup from before the move was restored, a banned server ended the wait, since the old path's list of residents won.

**Found by.** A model that tested the operator's tools.

**Cause.** The notes go with a path, and an import begins all counts anew.

**Fix.** The first start after an import looks for the notes of a stopped folder of that name which had one of its rooms. It raises that folder's age, and counts on from there.

**Test.** The scenarios `folder-from-before-a-move-is-old` and `banned-server-ends-no-loss-after-a-move`.

**Cost.** Going back after a move takes `accept-loss`. Both folders must have their notes in one place, which `DATA.notes` is not. A folder that is copied as files [was another bug](the-original-of-a-copied-folder-passed-for-current.md).
