# A withdrawal brought back words that a resolved redaction had removed

**How it showed.** The moderator's server was kicked later. After the withdrawal the message was served again.

**Found by.** A model that tested the fixes for rooms shared with Synapse.

**Cause.** The [provisional](a-forged-state-erased-a-resolved-message.md) judgement was made again, and the withdrawn kick counted against it.

**Fix.** A withdrawn removal counts only against redactions that had not been judged before the withdrawal.

**Test.** The scenario `withdrawal-brings-no-redacted-words-back` in `tools/known-issues`.

**Cost.** None.
