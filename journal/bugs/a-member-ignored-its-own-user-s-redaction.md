# A member went on showing words whose redaction it had acknowledged, or had obeyed before a handover

**How it showed.** Its user's redaction crossed a kick. Three of four residents erased the words, and the member did not. And a member that became a resident on the other
side of a partition gave redacted words again.

**Found by.** Models that tested joins and members.

**Cause.** A member obeyed only the redactions that a frame showed. And it handed an erasure over only if the room held the redaction.

**Fix.** It obeys its own when they are acknowledged, or come in any frame. The room erases by target if it lacks the redaction.

**Test.** The scenarios `member-obeys-its-own-user-s-redaction` and `erasure-outlasts-a-handover-on-another-side` in `tools/known-issues`.

**Cost.** None.
