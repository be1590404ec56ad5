# A member without power could make the admin's next ban get 200 and never exist

**How it showed.** A member read the admin's counter from the last `roomstate_txn`, and planted events under the next hashes. The admin's next message and ban were taken for retries.

**Found by.** The outside checks of `9ed6d44`.

**Cause.** An invite that claims a third party needs no signature from its sender, and is stored once something cites it. The search for returned transactions believed the field on any event that named one of our users.

**Fix.** The field counts only on an event that one of our own keys has signed, the earlier ones included. A listed event is checked again at each retry, so rows that were planted before are passed over. Events that we sign from another server's template cannot carry the field, since they are built anew.

**Test.** `keeping::only_our_own_signature_shows_that_a_transaction_id_was_used`.

**Cost.** One signature check for each retry, and for each of our events that comes back from another disk.
