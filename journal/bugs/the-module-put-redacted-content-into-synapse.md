# A verified join put redacted content into Synapse

**How it showed.** An invite's redacted reason was shown to clients. After power levels were redacted in version 10, the Synapse with the module rejected an invite that all others accept.

**Found by.** A model that tested the Synapse module.

**Cause.** The contact's copy was blank, so the module took the first whole one from a witness. A roomstate server keeps invites, power levels and ACLs whole, and one witness may have ignored any redaction.

**Fix.** A witness lists the state events whose redaction it obeys, at `redacted_state`, and its copies of those count as blank. Once anybody has given an event blank, it gets its content only if `threshold` witnesses cannot call it redacted.

**What failed.** A mark in each copy's `unsigned` needs no request, but Synapse 1.167 drops the keys there that it does not know.

**Test.** `Redactions` in `python/roomstate-synapse/tests/test_evidence.py`, and the scenarios `module-shows-no-redacted-words` and `module-rejects-nothing-that-synapse-accepts`.

**Cost.** One more request to each witness that gives copies. If a contact blanks an event, all witnesses are asked. Witnesses must be upgraded before the module.
