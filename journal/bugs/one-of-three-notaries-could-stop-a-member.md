# One of three notaries could stop a member's sends or pages, double a message, or have one erased

**How it showed.** It refused each event, called one invalid that it passed on, listed transactions without end, lied about ancestry to a user who retried slowly, or named no kick for a backdated redaction.

**Found by.** A model that tested [the second opinion](one-notary-s-word-decides.md).

**Cause.** Refusals and lists of kicks still rested on one notary. A list could go on without progress. And any ten seconds without a question ended the count of contradictions.

**Fix.** A refusal needs a second family unless all others have failed, and a second is asked for kicks. A list must advance. The count ends only after ten calm minutes.

**Test.** The scenarios in `tools/known-issues/lying_notaries.py`.

**Cost.** A refused send waits for the other notaries, and gets 503 while one of them is silent.
