# A stale note of a folder's age hid the current one

**How it showed.** A data folder was moved, and a link left in its place. An older copy was then put back. The server was ready, named no loss, and gave 404 for an acknowledged room.

**Found by.** A tester of the fix for [the note of a folder's age](the-note-of-a-folder-s-age-forgot.md), which caused this.

**Cause.** There were separate notes under the link's name and under its target's. The server used the first, and never read or raised the second.

**Fix.** The notes with the higher count are used, and the others are replaced by a link to them.

**Test.** `of_two_separate_notes_the_later_counts_under_both_names` in `crates/store/tests/opening.rs`.

**Cost.** The removals in the replaced notes are dropped. If the two are of unrelated folders, a sound folder may be named as old once.
