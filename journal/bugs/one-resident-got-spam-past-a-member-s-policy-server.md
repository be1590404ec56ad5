# One lying resident got spam past a member's policy server

**How it showed.** A feeder said that no event lacked the signature, or that the policy server had no joined user, and the member showed what that server refuses.

**Found by.** A model that went through the limits which the documents admit.

**Cause.** Frames have no signatures, and a member took one resident's silence for good news.

**Fix.** The resident shows the signatures, and the member checks them. That an event needs none, or that no user is joined, takes `threshold` witnesses, whose lists are united. They need not agree, since each judges by its own order of arrival. That there is no policy entry is proven once after the join and after each gap.

**Test.** `resident-cannot-pass-spam-off-as-signed` and `resident-cannot-say-that-the-policy-server-has-left` in `tools/known-issues`.

**Cost.** Larger answers from the resident, and a request to the witnesses for events from before the policy server. Every member that reads makes one more request after its join and after each gap.

**Not taken.** A proof of the entry's absence for every state. In a storm of joins, that is a request from every member for every frame.
