# One transaction ID made two events on a member that had kept its disk

**How it showed.** A request was repeated after a kick and a new join, and was sent again. So was one whose event had been saved with its answer lost, behind
another user's refused event.

**Found by.** The outside checks of `9ed6d44`.

**Cause.** A new join erased the transaction IDs. Giving an event up freed its ID unless a receipt had come in this run.

**Fix.** IDs outlast a membership, and no longer expire. An event behind a soft-failing one is delivered and not given up. The ID of a refused event stays used,
and its retries get the same refusal unless the feed brings the event after all. Only an event that is invalid or cites an invalid one frees its ID.

**Test.** `sending::a_transaction_id_outlasts_a_new_join` and `sending::a_retry_behind_another_user_s_refused_event_makes_no_second_event`.

**Cost.** About 70 bytes for each event that a member has ever sent with an ID. After a 403 from the witnesses, a client needs a new ID.
