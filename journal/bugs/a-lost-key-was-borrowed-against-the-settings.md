# A server took its lost key back from a replica although `borrow_keys` was off

**How it showed.** A server with `federation.borrow_keys = false` lost its disk and its key. It served a room without notaries again on its replica's word for the old key, and should have waited for a notary.

**Found by.** Somebody who made or tested the fixes after `9ed6d44`. Who it was is not recorded.

**Cause.** Replicas had begun to keep the public halves of each other's signing keys. The rows that came back were pinned whatever the setting said, at once and at every later start.

**Fix.** Both places ask the setting. The rows are kept either way, so they count once it is turned on.

**Test.** `operating::a_server_that_lost_its_key_with_its_data_waits_for_a_notary`, which now also restarts the server while it waits.

**Cost.** None.
