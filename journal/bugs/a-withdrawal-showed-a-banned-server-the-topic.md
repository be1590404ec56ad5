# After a withdrawal, `hierarchy` answered a server that was banned beyond the gap

**How it showed.** That server read a topic from after its ban.

**Found by.** A model that tested rooms shared with Synapse.

**Cause.** Only reading and joining asked what a withdrawn assumption had denied.

**Fix.** The withdrawn ACL is part of the one check of ACLs, and summaries, templates and transactions also ask for withdrawn removals.

**Test.** The scenarios `withdrawal-shows-a-banned-server-nothing` and `withdrawal-shows-no-message-of-a-banned-server` in `tools/known-issues`.

**Cost.** A server that a withdrawn ACL denies is sent nothing, and its transactions are refused, until one of our users sets another.
