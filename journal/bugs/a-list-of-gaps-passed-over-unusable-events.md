# `resolve --gaps` listed nothing and exited with 0 when a key was missing

**How it showed.** The last event of a file was signed with an unknown key. `resolve` exited with 3, and `resolve --gaps` said by its empty list and its 0 that nothing was wanting.
So it did for a cut line, and for an `--at` that the file lacks.

**Found by.** A tester of the operator's tools.

**Cause.** The search for gaps begins at the events that the room holds, and skipped the others.

**Fix.** It still prints the gaps that it finds. If an event that was asked about is absent or unusable, it says how many are, and exits with 3.

**Test.** `crates/cli/tests/real_rooms/dumps.rs`: `a_list_of_gaps_says_that_it_passes_over_events_that_cannot_be_used`.

**Cost.** A script that lists the gaps of such a file now sees the exit code 3.
