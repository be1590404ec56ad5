# An old folder under a new path passed for current

**How it showed.** A copy of a data folder was started under a path that its server had never used. No loss was named, and the noted removals were not waited for.

**Found by.** Reading [the fix for notes that forgot](the-note-of-a-folder-s-age-forgot.md). A test of the store then showed it.

**Cause.** The notes of a folder's age are named after its path, because servers behind a load balancer share a name.

**Fix.** `server.db` has the name of its last notes. If that changes, the new notes take in a copy of those. A folder that was only moved is as old as they are, and is no loss.

**Test.** `a_folder_under_a_new_path_finds_the_notes_of_its_last_one` in `crates/store/tests/opening.rs`.

**Cost.** A copy that is made into a second server of the same name is a known loss, if the first has run since. An empty folder under a new path is still a new server's. A copy also finds only the notes of the path at which it
was made, and those end with the next move.
