# Whoever held a dead notary's domain could make a member acknowledge a message that it never sent

**How it showed.** A stranger without any key answered `sent` with a guessed transaction ID, and the send got another server's event.

**Found by.** A model that tested the core.

**Cause.** A member believed the first unsigned answer under a notary's name.

**Fix.** A notary's answer counts only if it has signed the member's heads, in the feed or within the last minute. No convicted witness's counts.

**Test.** The scenario `dead-notary-s-domain-gives-no-say` in `tools/known-issues`.

**Cost.** A statement a minute from each other notary that is asked.
