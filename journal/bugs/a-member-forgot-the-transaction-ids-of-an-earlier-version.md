# After a lost disk, a member forgot the transaction IDs that it had used under an earlier version

**How it showed.** A member sent a message, was upgraded, lost its disk and joined again. The retry made a second event.

**Found by.** A tester of the operator's tools.

**Cause.** Witnesses list transactions from the redacted copies, so that their lists are alike. Earlier versions put the hash into a top-level field, which those copies lack.

**Fix.** Witnesses list those hashes apart, in `old_transactions`, where they may differ. The member takes an entry that all of the agreeing witnesses have. In one list, a single witness without the whole copy could have stopped all sends with an ID.

**Test.** `sending::transaction_ids_of_an_earlier_version_outlast_a_lost_disk_as_far_as_enough_witnesses_list_them`.

**Cost.** A new optional field in the answer to `sent`. An old ID is still forgotten if one of those witnesses leaves it out, as all must once its event is redacted.

## Still open

A tester of this fix has shown that the retry of such a redacted event makes a second one after a lost disk. No further fix was tried: the redaction removes the field with the hash.

`old-transaction-id-outlasts-a-redaction-and-a-lost-disk` in `tools/known-issues/erasures.py` is expected to fail.
