# A member that had lost its row of progress stayed unready, and kept redacted words

**How it showed.** One bit flipped in that row. The member began again from its join and its feed was confirmed, but `/ready` stayed 503. If a message's position was lost too, a later redaction left its words in `server.db` and in each backup.

**Found by.** A tester of the operator's tools.

**Cause.** The memberships that must be confirmed were counted at the start, and this one began again in a task, mostly later. And only the memberships that were still found had their timelines emptied, so the new one began over the old rows.

**Fix.** Such a membership begins again before any task starts. After damage the timelines are emptied whomever they belong to, and all transaction IDs are listed again. The unconfirmed events of a lost membership are offered to the witnesses, like those from before a new join.

**Test.** `member_safety::a_member_that_has_lost_its_progress_gets_ready_without_its_operator` and `…_keeps_no_words_where_no_redaction_finds_them`, and the test in `node/src/member/progress.rs`.

**Cost.** None known.
