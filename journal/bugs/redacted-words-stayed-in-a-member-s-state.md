# A member gave redacted words as an entry, and kept them in the state files of an ended membership

**How it showed.** `entry` had a redacted topic if the resident that was asked lacked the redaction. After a leave and a new join, the topic stayed in `joins/`.

**Found by.** A model that tested joins and members.

**Cause.** Only pages were checked against the member's erasures, and a new join removed one of the two files.

**Fix.** Chunks are checked too, and their proofs packed anew. Both files go at a removal and at a new join.

**Test.** The scenarios `member-gives-no-entry-that-it-has-redacted` and `state-of-an-earlier-join-keeps-no-redacted-words` in `tools/known-issues`.

**Cost.** A look at the erasures for each chunk. A member whose removal is undone fetches the whole state again.
