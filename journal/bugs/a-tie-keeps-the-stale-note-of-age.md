# Of two notes of a folder's age, a tie keeps the stale one

**How it showed.** A folder was moved, and its server acknowledged a message. An older copy was put at the first path, and the second became a link to it. No loss was named, and the event got 404.

**Found by.** A tester of the fix that chooses the later of two notes. That fix brought this case back.

**Cause.** Only the counts of `server.db` were compared, which a message does not raise. The tie went to the link's target, and the other notes were deleted.

**Fix.** The notes that are kept take in the others: the higher count of each file, with that room's removals.

**Test.** `of_two_separate_notes_the_higher_count_of_each_file_is_kept` in `crates/store/tests/opening.rs`.

**Cost.** A room that was deleted and fetched again between two such moves may be taken for old, once.
