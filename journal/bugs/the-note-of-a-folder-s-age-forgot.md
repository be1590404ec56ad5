# An old folder passed for current, although the note of its age was intact

**How it showed.** A server without replicas was ready on an old copy of its folder, named no loss, showed a banned user as joined and denied a later room. That took one of three things: a start on an empty folder in between, a `data` that was a link and now led to another disk, or a few imports into the copy before its start.

**Found by.** A tester of the operator's tools.

**Cause.** A start wrote its folder's count over a higher one in the note, and recorded the loss only in the folder that was then replaced. The notes were named after the link's target. An import knows no note, and its commits raised the count past it.

**Fix.** A database that is older than its note counts on from that note, which so never goes down. That holds for rooms' files too. The notes are found under the path as it is given and under its target: one name is a link to the other, so earlier notes still count. An import stores the count that it has found, and the next start compares that one.

**Test.** `a_start_on_an_empty_folder_does_not_make_a_copy_current`, `an_older_file_of_a_room_does_not_make_a_copy_current`, `imports_do_not_make_a_copy_current` and `a_link_that_leads_to_another_disk_keeps_its_notes` in `crates/store/tests/opening.rs`.

**Cost.** If a server starts once without its disk mounted, the real folder is a known loss afterwards, because the empty one may have acknowledged something. A folder that is restored under a new path [was a bug of its own](a-folder-under-a-new-path-found-no-notes.md).
