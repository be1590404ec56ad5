# While the policy server failed, pages silently left messages out

**How it showed.** `/sync` said `limited`. The pages that filled it lacked the message, and `/event` gave 404.

**Found by.** A model that tested policy servers and proxies.

**Cause.** The views knew of the missing answer, and pages dropped that.

**Fix.** Such a page or event gets 503.

**Test.** `tools/known-issues`: `page-omits-no-unanswered-message`.

**Cost.** While the policy server is down, clients cannot page past an unsigned message.
