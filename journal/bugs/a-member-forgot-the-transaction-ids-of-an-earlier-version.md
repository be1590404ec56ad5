# After a lost disk, a member forgot the transaction IDs that it had used under an earlier version

**How it showed.** A member sent a message, was upgraded, lost its disk and joined again. The retry made a second event.

**Found by.** A tester of the operator's tools.

**Cause.** Witnesses list transactions from the redacted copies, so that their lists are alike. Earlier versions put the hash into a top-level field, which those copies lack.

**Fix.** Witnesses list those hashes apart, in `old_transactions`, where they may differ. The member takes an entry that all of the agreeing witnesses have. In one list, a single witness without the whole copy could have stopped all sends with an ID.

**Test.** `sending::transaction_ids_of_an_earlier_version_outlast_a_lost_disk_as_far_as_enough_witnesses_list_them`.

**Cost.** A new optional field in the answer to `sent`. An old ID is still forgotten if one of those witnesses leaves it out.

## After a redaction

A tester of this fix has shown that the retry of such an event made a second one if it had been redacted, since that removes the field with the hash. A resident now keeps the hash when it judges the redaction, and lists it as a witness.
That takes a row of 54 bytes. The test is `sending::a_transaction_id_of_an_earlier_version_outlasts_a_redaction_and_a_lost_disk`.

## When no server has the hash

That does not help if a witness has got the event only redacted, has judged the redaction before the event came, or has erased it under an earlier version. Nor does it help a resident that is refilled with the redacted copy.
Often no server has the hash any more. But the event's content hash covers it. So a server keeps its 32 newest redacted messages that have no mark, and puts each new request's content and hash into them.
If a content hash then matches, the request is that message's retry. Witnesses list such messages with an empty text, which earlier versions pass over.

That costs up to 32 hashes for each send, and on a member one fetch for each such message. The limit is there because a moderator can redact any number of messages that were sent without an ID.
The tests are the scenarios `old-transaction-id-outlasts-a-redaction-and-a-lost-disk` and `resident-tells-a-retry-by-an-old-redacted-copy`.
