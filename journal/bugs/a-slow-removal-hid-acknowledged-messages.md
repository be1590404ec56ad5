# A leave, kick or mute hid messages that the same server had acknowledged before it was made

**How it showed.** With a replica, a leave with a `txn_id` hid 20 of 20 messages that were sent beside it. A policy server's
signing did the same.

**Found by.** A model that tested policy servers and proxies.

**Cause.** The event waited for its plan's copy or its signature, and was then admitted on its old parents. Only overtaking state
events had it drafted again.

**Fix.** `would_hide` also finds this server's own later messages that the event would forbid.

**Test.** `tools/known-issues`: `slow-leave-hides-no-acknowledged-message`, `slow-leave-voids-no-acknowledged-redaction`,
`planned-leave-hides-no-acknowledged-message`.

**Cost.** Such an event is signed again. A plan from an earlier request keeps its parents, since it may have been sent.
