# Messages were hidden for good after a 403 of the policy server, or by one that was set later

**How it showed.** A 403 for this server hid each message that was read meanwhile. A server that was set again judged the messages
from after its entry's redaction.

**Found by.** A model that tested policy servers and proxies.

**Cause.** Any `M_FORBIDDEN` counted as a refusal. The present server stood in for any redacted entry.

**Fix.** Only a 400 is a refusal. A redacted entry names nobody from its redaction on.

**Test.** `tools/known-issues`: `denied-request-hides-nothing-for-good`, `later-policy-server-hides-no-earlier-message`.

**Cost.** None.
