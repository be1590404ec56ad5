# A quick decline of a Synapse's invite was dropped, and a quick acceptance refused

**How it showed.** A client answered from its long poll, as a bot does. Seven of eight declines got 200 and were never made. On a member, 11 of 20 joins got 403.

**Found by.** A model that tested the clients and connectors.

**Cause.** An invite is shown once we have signed it, which is before its server has stored it. That server's 403 was taken as final.

**Fix.** For 30 seconds, which is as long as our own request for a signature may take, a refusal is not final. A decline is owed meanwhile. A member waits briefly for its feed and tries again, and then answers 503, unless the user is banned or the invite has ended.

**Test.** The scenarios `quick-decline-of-a-synapse-s-invite-is-made` and `member-s-user-accepts-a-synapse-s-invite-at-once`.

**Cost.** A refused decline is offered about ten more times. A junk invite turns a member's 403 into 503 for those 30 seconds.

## A signature that is slow on its way back

A model that tested the connectors delayed the invited server's answer by seven seconds. A resident waited two, and then passed on the inviter's 403. Like a member, it now says 503 while the invite is young:
`resident-s-user-accepts-an-invite-whose-signature-is-slow`. A true refusal thus comes up to 30 seconds late.

A newcomer does the same: its client gets 503 in place of 403 while the invite is young. The scenario is `newcomer-accepts-an-invite-whose-signature-is-slow`.
