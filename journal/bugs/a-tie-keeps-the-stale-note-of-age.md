# Of two notes of a folder's age, a tie keeps the stale one

**How it showed.** A folder was moved, and its server acknowledged a message. An older copy was put at the first path, and the second became a link to it. No loss was named, and the event got 404.

**Found by.** A tester of the fix that chooses the later of two notes. That fix brought this case back.

**Cause.** By reading, only the counts of `server.db` are compared, which a message does not raise. The tie goes to the link's target.

**Fix.** None has been tried. The higher count of each file could be kept.

**Test.** The scenarios of `tools/known-issues/ties.py`, which are expected to fail.

**Cost.** None.
