# A member gave 404 for a message that was redacted before its join

**How it showed.** It did until somebody had scrolled past the redaction.

**Found by.** A model that tested the members.

**Cause.** A message without content is given only if an obeyed redaction explains that, and the member knew none.

**Fix.** It asks a witness to name the redaction, at the new endpoint `redaction`. That is proven and judged like one in a page, so the witness's word erases nothing.

**Test.** The scenario `member-gives-an-old-redacted-message-by-its-id`.

**Cost.** A few round trips, once for each such message. With witnesses of an earlier version the answer is as before.
