# A resident fell back to its old membership once witnesses were named again

**How it showed.** It gave a state from before a ban that it had reported, and redacted words.

**Found by.** A model that tested joins and members.

**Cause.** A membership that was suspended for want of witnesses was erased in stage 3 only if it had rested on notaries.

**Fix.** Stage 3 and every new join end it. A start ends one whose join is finished.

**Test.** The scenarios `resident-stays-one-when-witnesses-are-named-again` and `member-without-witnesses-keeps-no-redacted-words-as-a-resident` in `tools/known-issues`.

**Cost.** None.
