# The inspector listed other resets than the audit

**How it showed.** A ban was reset within a gap. The audit listed it, and the page said that nothing had gone backwards.

**Found by.** A model that tested the offline commands.

**Cause.** Each put its findings together by itself.

**Fix.** Both take them from `offline::Survey`.

**Test.** The scenario `inspector-lists-the-resets-that-the-audit-finds`.

**Cost.** The page's list takes as long as an audit of that room.
