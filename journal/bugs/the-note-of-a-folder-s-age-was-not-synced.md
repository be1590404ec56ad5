# A power cut could hide that a folder had been put back

**How it showed.** It was found by reading. After a power cut, the note of a folder's age could be some seconds old. A copy of the folder from those seconds could then be put back unnoticed, on a server without replicas.

**Found by.** Somebody who made or tested the fixes after `9ed6d44`. Who it was is not recorded.

**Cause.** The note was written before the acknowledgement, but not synced.

**Fix.** It is written like the count inside the folder, and synced with it.

**Test.** `commit_count::tests::a_note_counts_only_once_it_is_synced`, in `store`.

**Cost.** A third sync for each commit, on a server that has a place for the note. On a busy machine, the median of 1,000 sends in a row went from 6.9 ms to 7.7 ms, with both programs taking turns.
