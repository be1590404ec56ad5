# A redaction that the policy server had refused reached every client, with its text

**How it showed.** Its `reason` was in its target's `redacted_because`.

**Found by.** A model that tested policy servers and proxies.

**Cause.** That copy was judged only by the history visibility.

**Fix.** It keeps its content only if a timeline would show it.

**Test.** `tools/known-issues`: `refused-redaction-is-shown-nowhere`.

**Cost.** Each such redaction is judged.
